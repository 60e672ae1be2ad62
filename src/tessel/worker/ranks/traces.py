"""What a leader or an assistant has beyond its process group and its folder.

Either may be killed at any moment, so it is the template that clears up.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from tessel.system.removal import discard_folder
from tessel.worker.processes import children_of, read

_STARTING_SECONDS = 1.0


def make_folder(path: str, worker: Path) -> None:
    """Make a private folder that ends with a worker's own."""
    os.symlink(path, f"{worker}+{os.path.basename(path)}")
    with contextlib.suppress(FileExistsError):  # Another node on this machine has made it.
        os.mkdir(path, 0o700)
    if os.lstat(path).st_uid != os.getuid() and path.startswith("/dev/shm/"):
        raise FileExistsError(f"{path} is another user's")


def remove_folders(worker: Path) -> None:
    """The last part of the path may be `*`."""
    for link in worker.parent.glob(f"{worker.name}+*"):
        discard_folder(link.readlink())
        link.unlink()
    if worker.is_symlink():
        worker.unlink()


def end_programs(worker: int) -> None:
    """Ranks have process groups of their own, but each was started with its view's address."""
    mark, ended, deadline = f" /proc/{worker}/fd/", set[int](), time.monotonic() + _STARTING_SECONDS
    while True:
        variables = {pid: read(f"/proc/{pid}/environ") for pid in _near() - ended}
        found = {pid for pid, text in variables.items() if mark in text}
        for pid in found:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        ended |= found
        # One that is just starting a program has no variables, for a moment.
        blank = (os.path.exists(f"/proc/{pid}/exe") for pid, text in variables.items() if not text)
        if not (found or (any(blank) and time.monotonic() < deadline)):
            return


def _near() -> set[int]:
    """A walk down the tree alone would miss a rank whose parent dies during it."""
    found, session = set(_below("self")), os.getsid(0)
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            found.update([pid] if os.getsid(pid) == session else ())
    return found


def _below(parent: int | str) -> list[int]:
    return [pid for child in children_of(parent) for pid in (child, *_below(child))]
