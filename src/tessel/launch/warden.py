"""A *warden* starts a branch, and ends all that is left below it when the branch ends.

It stays the node's account and adopts orphans, so no program gets away by detaching itself.
SIGTERM ends the branch. The warden's status is the branch's own, or 0 if that was killed.
"""

import os
import signal
import sys
import time
from contextlib import suppress

import msgspec
import psutil

from tessel.launch.accounts import Errand, start_errand
from tessel.launch.lifetime import adopt_orphans, die_with
from tessel.system.errors import ClusterError

_TIDYING_SECONDS, _POLL_SECONDS = 2.0, 0.01  # Templates remove their folders as they end.


def main() -> int:
    stops: list[int] = []
    wake, waker = os.pipe()
    os.set_blocking(waker, False)
    signal.set_wakeup_fd(waker, warn_on_full_buffer=False)
    signal.signal(signal.SIGTERM, lambda number, _: stops.append(number))
    signal.signal(signal.SIGCHLD, lambda *_: None)
    die_with(int(sys.argv[1]), signal.SIGTERM)
    adopt_orphans()
    errand = msgspec.json.decode(sys.argv[2], type=Errand)
    try:
        branch = start_errand(errand)
    except (ClusterError, OSError) as error:
        sys.exit(str(error))
    for descriptor in errand.descriptors:
        os.close(descriptor)
    statuses: dict[int, int] = {}
    while _reap(statuses) and branch.pid not in statuses:
        if stops:
            os.kill(branch.pid, signal.SIGKILL)
        os.read(wake, 4096)
    _end_the_rest()
    return max(0, statuses[branch.pid])


def _reap(statuses: dict[int, int]) -> bool:
    """Note the children that have ended, and return whether any is left."""
    with suppress(ChildProcessError):
        statuses.clear()
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            statuses[ended[0]] = os.waitstatus_to_exitcode(ended[1])
        return True
    return False


def _end_the_rest() -> None:
    """One that is stuck in the kernel is not waited for, once it has the signal."""
    deadline = time.monotonic() + _TIDYING_SECONDS
    while _reap({}) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    killed: set[psutil.Process] = set()
    ended: dict[int, int] = {}
    while _reap(ended):
        found = set(psutil.Process().children(recursive=True))
        if found and found <= killed and not ended:
            return
        for process in found:
            with suppress(psutil.Error):
                process.kill()
        killed = found


if __name__ == "__main__":
    os._exit(main())
