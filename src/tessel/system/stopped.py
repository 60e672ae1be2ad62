"""Noticing a child process that a signal has stopped, and that nothing lets go on."""

from contextlib import suppress
from pathlib import Path

LOOK_SECONDS = 2.0
_MOST_LOOKS = 10


class Stopped:
    """Looks are counted, not timed, so that our own pause is not held against the child."""

    def __init__(self) -> None:
        self._looks = 0  # In a row,
        self._turns = b""  # and with these. A limiter such as `cpulimit` lets it run between.

    def is_for_good(self, pid: int) -> bool:
        """Take one more look."""
        before, self._turns = self._turns, _turns(pid)
        self._looks = self._looks + 1 if self._turns == before and is_stopped(pid) else 0
        return self._looks >= _MOST_LOOKS


def is_stopped(pid: int) -> bool:
    """A debugger's stop is another state."""
    with suppress(OSError):
        return state_of(f"/proc/{pid}") == "T"
    return False


def state_of(folder: str) -> str:
    return Path(folder, "stat").read_bytes().rpartition(b") ")[2][:1].decode()


def _turns(pid: int) -> bytes:
    """Return something that changes whenever the process gets a core."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/schedstat").read_bytes()
    return b""
