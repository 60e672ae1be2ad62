"""The script's standard input does not travel, so a task that would get text from it is refused."""

import fcntl
import os
import termios

from tessel.system.memory_files import memory_file
from tessel.values import errors
from tessel.values._guard import Guard


def has_text() -> bool:
    """In the script: say whether a file or a pipe waits to be read."""
    try:
        return not os.isatty(0) and any(fcntl.ioctl(0, termios.FIONREAD, bytes(4)))
    except OSError:
        return False


class Bait:
    """In a worker: an empty file behind descriptor 0, whose time of access shows any read."""

    def __init__(self) -> None:
        self._file = -1

    def lay(self, is_wanted: bool, guard: Guard) -> None:
        if self._file >= 0:
            os.close(self._file)
            os.dup2(nothing := os.open(os.devnull, os.O_RDONLY), 0)
            os.close(nothing)
        self._file = memory_file(b"stdin") if is_wanted else -1
        if is_wanted:
            os.dup2(self._file, 0)
            os.utime(self._file, (0, 0))
            guard.expect_same(self._is_taken, False)

    def check(self) -> None:
        if self._is_taken():
            os.utime(self._file, (0, 0))
            errors.unfit(
                "the task, or a program that it starts, reads the script's standard input, which"
                " tasks do not get. Read it in the script and pass the text, or give the program"
                " stdin=subprocess.DEVNULL"
            )

    def _is_taken(self) -> bool:
        return self._file >= 0 and os.fstat(self._file).st_atime != 0
