"""Asking all the nodes of a run for its tasks' outside effects. See `protocol.outings`."""

from collections.abc import Callable

from tessel.core.hosts import Host
from tessel.protocol.framing import Message
from tessel.protocol.outings import Confine, Confined


class Outings:
    def __init__(self, tell: Callable[[Message], None]) -> None:
        self._tell = tell
        self._unheard: set[Host] = set()
        self._has_effects = self.is_asked = False

    def on_attached(self, host: Host) -> None:
        self._unheard.add(host)

    def ask(self, send: Callable[[Host, Message], None]) -> None:
        self.is_asked = True
        for host in self._unheard:
            send(host, Confine())
        self._answer_if_known()

    def hear(self, host: Host, *, has_effects: bool) -> None:
        if host in self._unheard:
            self._unheard.remove(host)
            self._has_effects |= has_effects
            self._answer_if_known()

    def _answer_if_known(self) -> None:
        if self.is_asked and (self._has_effects or not self._unheard):
            self._tell(Confined(self._has_effects))
