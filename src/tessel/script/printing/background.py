"""Programs that run beside the script, and print straight to its standard output.

One may print because the script has asked it to. So the script's earlier output is shown first.
"""

import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from subprocess import Popen
from traceback import walk_stack
from typing import Any

from tessel.paths import hooks
from tessel.script.printing.streams import Guarded

#: Events that another program can notice. So is an "open" for writing.
ASKING = (
    *("os.kill", "os.killpg", "socket.connect", "socket.sendto", "socket.sendmsg"),
    *("os.rename", "os.remove", "os.mkdir", "os.rmdir", "os.symlink", "os.link", "os.utime"),
)


class Background:
    def __init__(self, show: Callable[[], None]) -> None:
        self._show = show
        self._processes: list[tuple[Popen[Any], Guarded]] = []
        self._orphans: list[str] = []  # Their folders in /proc.
        self._since: int | None = None  # The clock tick of the first start since they were sought.

    def before_start(self) -> None:
        if self._since is None:
            self._since = int(time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK"))
        self._forget_ended()
        for frame, _ in walk_stack(sys._getframe()):
            if frame.f_code is Popen.__init__.__code__:
                process = frame.f_locals["self"]
                self._processes.append((process, Guarded(process.stdin, self._show)))

    def is_running(self, output: int) -> bool:
        """Take the real standard output."""
        self._forget_ended()
        with hooks.unwatched:
            if self._since is not None:
                folders = (f"/proc/{name}" for name in os.listdir("/proc") if name.isdigit())
                sharers = (each for each in folders if _prints_to(each, output))
                self._orphans += [each for each in sharers if _is_new_program(each, self._since)]
            self._orphans = [each for each in self._orphans if _prints_to(each, output)]
        self._since = None
        return bool(self._processes or self._orphans)

    def _forget_ended(self) -> None:
        for each in [each for each in self._processes if _has_ended(each[0])]:
            each[1].release()
            with suppress(ValueError):  # Another thread has.
                self._processes.remove(each)


def _has_ended(process: Popen[Any]) -> bool:
    with suppress(ChildProcessError, TypeError):  # It has been waited for, or never started.
        return bool(os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
    return True


def _prints_to(folder: str, output: int) -> bool:
    with suppress(OSError):
        return os.path.samestat(os.stat(f"{folder}/fd/1"), os.fstat(output))
    return False


def _is_new_program(folder: str, since: int) -> bool:
    with suppress(OSError):
        start = int(Path(folder, "stat").read_bytes().rpartition(b") ")[2].split()[19])
        is_fork = Path(folder, "cmdline").read_bytes() == Path("/proc/self/cmdline").read_bytes()
        return start >= since and not is_fork
    return False
