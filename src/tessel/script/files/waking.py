"""Taking a lock from an earlier run that was stopped, by Ctrl-Z say, as it moved a file.

Files are shown all through a run, so that is common. If the run is on this machine, it is woken
until it has finished that step. To it, the stop has only come a moment later.
"""

import fcntl
import os
import time
from contextlib import suppress

import psutil

from tessel.wire.locks import lock_if_supported

_FIRST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.001, 0.05


def lock(descriptor: int) -> bool:
    """Lock a file exclusively. Return False if its file system has no locks."""
    woken: list[psutil.Process] = []
    pause = _FIRST_PAUSE_SECONDS
    try:
        while True:
            with suppress(BlockingIOError):
                return lock_if_supported(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(pause := min(2 * pause, _LONGEST_PAUSE_SECONDS))
            with suppress(psutil.Error, OSError):
                for process in (
                    _stopped_holders(descriptor) if pause == _LONGEST_PAUSE_SECONDS else ()
                ):
                    process.resume()
                    woken.append(process)
    finally:
        for process in woken:
            with suppress(psutil.Error):
                process.suspend()


def _stopped_holders(descriptor: int) -> list[psutil.Process]:
    """Return those of the lock's holder and its master that are stopped."""
    status = os.fstat(descriptor)
    file = f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}:{status.st_ino}"
    with open("/proc/locks") as locks:
        rows = [row for row in map(str.split, locks) if row[1] == "FLOCK" and row[5] == file]
    found = [psutil.Process(int(row[4])) for row in rows if int(row[4]) > 0]
    found += [c for holder in found for c in holder.children() if "tessel.master" in c.cmdline()]
    return [process for process in found if process.status() == psutil.STATUS_STOPPED]
