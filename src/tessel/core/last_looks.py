"""Hearing, before a script ends, from each node where tasks have left threads or programs."""

from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.protocol.files import LastLook
from tessel.protocol.script import Answer


class LastLooks:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._due: set[Host] = set()
        self._asked: set[Host] = set()
        self._request = 0

    def add(self, host: Host) -> None:
        self._due.add(host)

    def ask(self, look: LastLook) -> None:
        self._request, self._asked, self._due = look.request, self._due, set()
        for host in self._asked:
            self._outbox.send(host, look)
        self._answer_if_complete()

    def strike_off(self, host: Host) -> None:
        """It has answered, or is lost."""
        self._due.discard(host)
        if host in self._asked:
            self._asked.remove(host)
            self._answer_if_complete()

    def _answer_if_complete(self) -> None:
        if not self._asked:
            self._outbox.tell(Answer(self._request))
