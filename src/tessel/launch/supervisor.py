"""Forks members from one process, which costs far less than starting Python for each."""

import contextlib
import fcntl
import os
import signal
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable

from tessel.launch import embedded, logs
from tessel.launch.lifetime import die_with
from tessel.launch.processes import is_running
from tessel.net.cluster import Cluster

STARTED = "members started"  #: What each task of a Slurm step prints.
_POLL_SECONDS = 0.05
_STOP_SECONDS = 2.0
_SURPLUS_SECONDS = 1.0
_NOTICED_FAILURES = 3
_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.2, 2.0  # Before a restart, for each failure so far.
_WATCHED = {signal.SIGCHLD, signal.SIGTERM}


def fork(work: Callable[[], None]) -> int:
    """Do `work` in a child, which then exits, and return its process id."""
    if pid := os.fork():
        return pid
    status = 1
    try:
        work()
        status = 0
    except SystemExit as error:
        print(error, file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def supervise(cluster: Cluster, names: list[str], run: Callable[[str], None], owner: int) -> None:
    """Keep the members running until SIGTERM, or until `owner`, our parent, has gone."""
    signal.pthread_sigmask(signal.SIG_BLOCK, _WATCHED)
    with open(cluster.path / "members.lock", "w") as shared:
        # The members inherit this lock, so it waits for the last of those of a killed run.
        fcntl.flock(shared, fcntl.LOCK_EX)
        children: dict[int, str] = {}
        failures: Counter[str] = Counter()
        due, looked_at = dict.fromkeys(names, 0.0), time.monotonic()
        while os.getppid() == owner:
            for name in [name for name in due if due[name] <= time.monotonic()]:
                children[_fork_member(run, name)] = name
                del due[name]
            caught = signal.sigtimedwait(_WATCHED, _POLL_SECONDS)
            if caught is not None and caught.si_signo == signal.SIGTERM:
                break
            if time.monotonic() > looked_at + _SURPLUS_SECONDS:
                embedded.drop_surplus()  # Kept jobs give way as this one fills the disk.
                looked_at = time.monotonic()
            for name, status in _reap(children):
                due[name] = 0.0
                if status > 0:  # The cause may pass, as a full disk does, so none is given up.
                    pause = min(failures[name] * _PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS)
                    due[name] = time.monotonic() + pause
                    failures[name] += 1
                    if failures[name] == _NOTICED_FAILURES:
                        _tell_of_failures(cluster, name)
        _stop(children)


def run_step(cluster: Cluster, names: list[str], run: Callable[[str], None]) -> None:
    """Run those that are not running, as children that Slurm can see, until they end or SIGTERM."""
    for warning in signal.SIGUSR1, signal.SIGUSR2:  # `sbatch --signal` sends one to every step.
        signal.signal(warning, lambda *_: None)  # Tasks' programs would inherit SIG_IGN.
    signal.pthread_sigmask(signal.SIG_BLOCK, _WATCHED)
    children = {_fork_member(run, name): name for name in names if not is_running(cluster, name)}
    while not all(is_running(cluster, name) for name in children.values()):
        time.sleep(_POLL_SECONDS)
        _reap(children)
    print(STARTED, flush=True)
    while children and signal.sigwait(_WATCHED) != signal.SIGTERM:
        _reap(children)
    _stop(children)


def _fork_member(run: Callable[[str], None], name: str) -> int:
    parent = os.getpid()

    def member() -> None:
        die_with(parent)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        run(name)

    return fork(member)


def _tell_of_failures(cluster: Cluster, name: str) -> None:
    with contextlib.suppress(OSError):
        print(
            f"tessel: {name} keeps failing, and the job waits until it can start:"
            f" {''.join(logs.tail(cluster, name, 1))} (see {cluster.log_file(name)})",
            file=sys.stderr,
        )


def _reap(children: dict[int, str]) -> list[tuple[str, int]]:
    ended = []
    for pid in list(children):
        found, status = os.waitpid(pid, os.WNOHANG)
        if found:
            ended.append((children.pop(pid), os.waitstatus_to_exitcode(status)))
    return ended


def _stop(children: dict[int, str]) -> None:
    for number in signal.SIGTERM, signal.SIGKILL:
        for pid in children:
            os.kill(pid, number)
        deadline = time.monotonic() + _STOP_SECONDS
        while children and time.monotonic() < deadline:
            signal.sigtimedwait({signal.SIGCHLD}, _POLL_SECONDS)
            _reap(children)
