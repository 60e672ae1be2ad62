"""Putting a running call's checkpoint in the open pack. Its worker waits for the master's word."""

from collections.abc import Callable

from tessel.node.writer import OpenPacks
from tessel.protocol.checkpoints import Save
from tessel.protocol.framing import Message
from tessel.protocol.nodes import Extent, Saved, Settled
from tessel.protocol.work import Finished, Outcome
from tessel.store.parts import remove_files

Verdict = Callable[[bool], None]  #: Told once whether the checkpoint is kept.


def refuse(save: Save, verdict: Verdict) -> None:
    remove_files(save.parts)
    verdict(False)


class Checkpoints:
    """One session's."""

    def __init__(self, packs: OpenPacks, send: Callable[[Message], None]) -> None:
        self._packs, self._send = packs, send
        self._waiting: dict[Extent, Verdict] = {}

    def store(self, unit: int, save: Save, verdict: Verdict) -> None:
        nothing = Outcome(0, False, 0, [], [], 0.0)
        try:
            extents = self._packs.write(Finished(nothing, save.parts), urgent=True)
        except OSError:  # The disk is full. The call can do without.
            refuse(save, verdict)
            return
        self._waiting[extents[0]] = verdict
        self._send(Saved(unit, save.ticket, save.fingerprint, extents, save.bases))

    def on_settled(self, message: Settled) -> None:
        self._waiting.pop(message.index)(message.is_kept)

    def close(self) -> None:
        """No task waits for a master that has gone."""
        while self._waiting:
            self._waiting.popitem()[1](False)
