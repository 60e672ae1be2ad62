"""A member's *keeper*: a small parent process that starts it again when it dies."""

import os
import signal
import sys
import time
from collections.abc import Callable
from typing import NoReturn

from tessel.launch import logs, processes
from tessel.launch.lifetime import die_with
from tessel.launch.supervisor import fork, tell_user
from tessel.net.cluster import Cluster
from tessel.system.errors import ClusterError

#: The pause doubles with each death, until the member has lived for as long as the longest.
_FIRST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.2, 30.0
_DEATHS = {signal.SIGKILL, signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT, signal.SIGILL}
_STOPS = {signal.SIGTERM, signal.SIGINT}


def keep_alive(
    cluster: Cluster, name: str, run: Callable[[], None], *, to_log_file: bool = False
) -> NoReturn:
    """Run a member in a child, until it or this process is told to stop. End as it ends.

    One that fails as it first starts is not tried again, so that whoever started it sees why.
    """
    processes.claim_keeper(cluster, name)
    was_planned, keeper = name in cluster.settings().members, os.getpid()
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {*_STOPS, signal.SIGCHLD})

    def member() -> None:
        die_with(keeper)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        try:
            run()
        except ClusterError as error:
            sys.exit(f"tessel: {error}")

    pause = 0.0
    while True:
        began, child = time.monotonic(), fork(member)
        if to_log_file:
            logs.append_output(cluster.log_file(name))
        status, is_stopped = _wait(child)
        has_lasted = time.monotonic() - began > _LONGEST_PAUSE_SECONDS
        has_died = -status in _DEATHS or (status > 0 and (has_lasted or pause > 0))
        if is_stopped or not has_died:
            os._exit(status if status >= 0 else 128 - status)
        pause = next_pause(0.0 if has_lasted else pause)
        how = f"was ended by {signal.Signals(-status).name}" if status < 0 else "has failed"
        tell_user(f"{name} {how}, and starts again in {pause:g} s")
        if signal.sigtimedwait(_STOPS, pause) or not _is_wanted(cluster, name, was_planned):
            os._exit(0)


def next_pause(last: float) -> float:
    return min(max(2 * last, _FIRST_PAUSE_SECONDS), _LONGEST_PAUSE_SECONDS)


def _wait(child: int) -> tuple[int, bool]:
    """Return its status, and whether it was passed a signal to stop."""
    is_stopped = False
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        if (number := signal.sigwait({*_STOPS, signal.SIGCHLD})) in _STOPS:
            os.kill(child, number)
            is_stopped = True
    return os.waitstatus_to_exitcode(ended[1]), is_stopped


def _is_wanted(cluster: Cluster, name: str, was_planned: bool) -> bool:
    """It is not if its cluster has been deleted or has dropped it, or another process has it."""
    try:
        is_dropped = was_planned and name not in cluster.settings().members
        return not (is_dropped or processes.is_running(cluster, name))
    except (ClusterError, OSError):
        return cluster.exists()
