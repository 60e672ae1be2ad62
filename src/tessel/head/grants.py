"""Telling masters which nodes to use.

Every head hears every demand, and each master asks only one of them for grants. A demand says what
the job has now, so whichever head is asked next carries on from there.
"""

import asyncio

import msgspec

from tessel.head.pool import allocate
from tessel.head.roster import Roster
from tessel.net.connection import Connection
from tessel.protocol.heads import Demand, Grant

_REST_SECONDS = 0.002  # Between rounds, or this many times as long as the last one took:
_REST_FACTOR = 10


class Grants:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._demands: dict[Connection, Demand] = {}
        self._granted: dict[Connection, dict[str, float]] = {}
        self._loop = asyncio.get_running_loop()
        self._next_round = 0.0
        self._planned = False
        roster.on_change = self._plan

    def on_demand(self, connection: Connection, demand: Demand) -> None:
        self._demands[connection] = demand
        if not demand.asking:
            self._granted.pop(connection, None)
        self._plan()

    def drop(self, connection: Connection) -> None:
        self._granted.pop(connection, None)
        if self._demands.pop(connection, None):
            self._plan()

    def _plan(self) -> None:
        if not self._planned and any(demand.asking for demand in self._demands.values()):
            self._planned = True
            self._loop.call_at(self._next_round, self._grant)

    def _grant(self) -> None:
        began, self._planned = self._loop.time(), False
        demands = [
            msgspec.structs.replace(demand, claims=self._granted.get(connection, demand.claims))
            for connection, demand in self._demands.items()
        ]
        nodes = self._roster.working_cores()
        if not nodes:  # This head may be cut off from them, so the jobs keep what they have.
            return
        grants = allocate(nodes, demands)
        for (connection, demand), claims in zip(self._demands.items(), grants, strict=True):
            # A head that has just started may not have heard from the job's nodes yet.
            informed = self._roster.settled or demand.claims.keys() <= nodes.keys()
            if demand.asking and informed and claims != self._granted.get(connection):
                self._granted[connection] = claims
                connection.send(Grant(claims))
        now = self._loop.time()
        self._next_round = now + max(_REST_SECONDS, _REST_FACTOR * (now - began))
