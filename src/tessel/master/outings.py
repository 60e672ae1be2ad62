"""Giving a run's nodes permits for outside effects. See `tessel.protocol.outings`."""

from collections.abc import Callable

from tessel.core.hosts import Host
from tessel.protocol.framing import Message
from tessel.protocol.outings import Confined, GivePermit


class Outings:
    def __init__(self, send: Callable[[Host, Message], None]) -> None:
        self._send = send
        self._hosts: set[Host] = set()
        self._has_effects = self._is_confined = False

    def on_attached(self, host: Host) -> None:
        self._hosts.add(host)
        if self._has_effects and not self._is_confined:
            self._send(host, GivePermit())

    def on_lost(self, host: Host) -> None:
        self._hosts.discard(host)

    def on_asked(self) -> None:
        """After one effect the others tell nothing new, so no other node has to wait."""
        if not (self._has_effects or self._is_confined):
            self._has_effects = True
            for host in self._hosts:
                self._send(host, GivePermit())

    def confine(self) -> Confined:
        self._is_confined = True
        return Confined(self._has_effects)
