"""A node's side of `tessel.protocol.outings`: holding tasks back until the master has heard."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from tessel.protocol.framing import Message
from tessel.protocol.outings import NO_EFFECTS, PERMIT, AskPermit

_POLL_SECONDS = 0.05


class Permit:
    """One run's, on this node. Its sessions share it, so that an orphan can get it too."""

    def __init__(self) -> None:
        self._send: Callable[[Message], None] = lambda message: None
        self._is_wanted = self._is_granted = False
        self._folders: set[Path] = set()  # Of the templates whose tasks are held back.
        self._poll: asyncio.TimerHandle | None = None

    @property
    def is_awaited(self) -> bool:
        return self._is_wanted and not self._is_granted

    def on_session(self, send: Callable[[Message], None]) -> None:
        self._send = send
        if self.is_awaited:
            send(AskPermit())

    def add_folder(self, folder: Path) -> None:
        """Call before a template starts there."""
        (folder / NO_EFFECTS).touch()
        (folder / PERMIT).touch()
        self._folders.add(folder)
        self._look()

    def drop_folder(self, folder: Path) -> None:
        self._folders.discard(folder)

    def ask(self) -> None:
        if not (self._is_wanted or self._is_granted):
            self._is_wanted = True
            self._send(AskPermit())

    def on_granted(self) -> None:
        self._is_granted = True
        self._look()

    def _look(self) -> None:
        for folder in list(self._folders):
            if self._is_granted:
                with contextlib.suppress(OSError):  # The next look tries again.
                    os.truncate(folder / PERMIT, 1)  # A hole needs no room on the disk.
                    self._folders.remove(folder)
            elif not (self._is_wanted or os.path.exists(folder / NO_EFFECTS)):
                self.ask()
        if self._poll:
            self._poll.cancel()
        if self._folders:
            self._poll = asyncio.get_running_loop().call_later(_POLL_SECONDS, self._look)
