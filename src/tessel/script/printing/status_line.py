"""A live line at the foot of a terminal.

The script, its tasks and their child processes all write to the terminal without asking. So the
line is kept out of their way: the last row is taken out of the scrolling region, and each drawing
is one write that puts the cursor back where it was.
"""

import os
import subprocess

_SAVE, _RESTORE = "\x1b7", "\x1b8"
_WHOLE_SCREEN = f"{_SAVE}\x1b[r{_RESTORE}"
_RELEASE = f"{_WHOLE_SCREEN}\x1b[J"
_MAKE_ROOM = "\x1bD\x1b[A"  # Down, which scrolls on the last row, and up again.
_MIN_ROWS = 4


def can_show(descriptor: int) -> bool:
    if not os.isatty(descriptor) or os.environ.get("TERM", "dumb") == "dumb":
        return False
    return os.get_terminal_size(descriptor).lines >= _MIN_ROWS


class StatusLine:
    """Every method may raise OSError."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._size: os.terminal_size | None = None  # While the row is taken.
        self._guard: subprocess.Popen[bytes] | None = None

    def show(self, text: str) -> None:
        """`text` must be printable ASCII."""
        if self._is_in_background():
            self.hide()
            return
        if self._guard is None:
            # Its input ends when this process does, even by kill -9. It then mends the terminal.
            self._guard = subprocess.Popen(
                ["/bin/sh", "-c", 'read line; printf %s "$0"', _RELEASE],
                stdin=subprocess.PIPE,
                stdout=self._descriptor,
                start_new_session=True,
            )
        columns, rows = size = os.get_terminal_size(self._descriptor)
        room = "" if size == self._size else _RELEASE + _MAKE_ROOM
        self._size = size
        line = f"\x1b[{rows};1H\x1b[0;7m\x1b[2K{text[: columns - 1]}\x1b[0m"
        os.write(self._descriptor, f"{room}{_SAVE}\x1b[1;{rows - 1}r{line}{_RESTORE}".encode())

    def hide(self) -> None:
        if self._guard is not None:
            with self._guard:
                self._guard.kill()
            self._guard = self._size = None
            os.write(self._descriptor, _RELEASE.encode())

    def _is_in_background(self) -> bool:
        try:
            return os.tcgetpgrp(self._descriptor) != os.getpgrp()
        except OSError:  # It is not our controlling terminal, so there is no job control.
            return False
