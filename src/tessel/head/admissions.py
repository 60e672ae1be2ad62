"""The admitted accounts as one head last read them, and their connections to it."""

import asyncio
import socket
import time
from functools import partial

from tessel.net.cluster import Cluster
from tessel.net.connection import Connection, Credentials, OnOpen, Unwelcome, welcome
from tessel.protocol.accounts import Admission, revoked, tag_on
from tessel.protocol.heads import ToHead
from tessel.records.jobs import Jobs

_CURRENT_SECONDS = 3.0


class Admissions:
    def __init__(self, cluster: Cluster, accept: OnOpen) -> None:
        self.holders: dict[Connection, Admission] = {}
        self._cluster, self._accept = cluster, accept
        self._by_tag: dict[str, Admission] = {}
        self._credentials: dict[str, Credentials] = {}  # By tag.
        self._reading = asyncio.Lock()  # Or an earlier read could undo a later one.
        self._current_until = 0.0

    async def read(self, records: Jobs) -> list[Admission]:
        async with self._reading:
            found = await records.admissions()
            self._by_tag = {admission.account.tag: admission for admission in found}
            self._current_until = time.monotonic() + _CURRENT_SECONDS
        for connection in list(self.holders):
            self._close_if_revoked(connection)
        return found

    def tag_of(self, job_id: str) -> str:
        """Return that of the job's account, or nothing if it is the owner's."""
        return next((tag for tag, one in self._by_tag.items() if one.account.owns(job_id)), "")

    async def on_card(self, card: bytes, sock: socket.socket) -> None:
        admission = self._by_tag.get(tag := tag_on(card))
        if admission and card == admission.card:
            if tag not in self._credentials or self._credentials[tag].card != card:
                self._credentials[tag] = self._cluster.credential_for(admission).load()
            await welcome(sock, self._credentials[tag], ToHead, partial(self._opened, admission))
        elif admission and card < admission.card:
            raise Unwelcome(revoked(admission.account))
        elif time.monotonic() < self._current_until:
            raise Unwelcome(
                "the heads have no record of this credential; ask the owner for another"
            )

    def _opened(self, admission: Admission, connection: Connection) -> None:
        self.holders[connection], connection.may_brace = admission, False
        self._accept(connection)
        self._close_if_revoked(connection)

    def _close_if_revoked(self, connection: Connection) -> None:
        admission = self.holders[connection]
        if self._by_tag.get(admission.account.tag) != admission:
            connection.abort(ConnectionError(revoked(admission.account)))
