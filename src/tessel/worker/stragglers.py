"""Programs and threads that a task starts and does not wait for, as with `gzip out &`.

What they write after the task's end would be lost, or pass for the next task's. So it is given
a little longer. A *helper* is let off: a process that the worker still talks to, such as a pool's,
unless it is a program that has a declared output open for writing.
"""

import os
import resource
import stat
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from weakref import WeakSet

from tessel.values import errors

#: No task that takes less has started a program.
MIN_SECONDS = 2e-4
_GRACE_SECONDS = 5.0


class Stragglers:
    def __init__(self, private_root: str, is_declared_output: Callable[[str], bool]) -> None:
        self._root, self._is_declared_output = private_root, is_declared_output
        self._let_off: set[int] = set()
        self._lasting: WeakSet[threading.Thread] = WeakSet()  # Threads that have been let off.
        self._faults = 0  # Of the children that have ended, so it grows with each.

    def await_all(self, task: str) -> None:
        """Note a misuse if one is still writing to the task's files in the end."""
        faults = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
        if faults == self._faults and not _has_children():
            return
        self._faults, began = faults, time.monotonic()
        while (late := self._find()) and (waited := time.monotonic() - began) < _GRACE_SECONDS:
            time.sleep(0.0002 + waited / 10)
        self._let_off |= late
        for pid in late:
            name = _read(f"/proc/{pid}/comm").strip()
            if path := next(self._written_by(pid), None):
                errors.misuse(
                    f"the task ended while {name}, which it started, was still writing {path}. Wait"
                    " for that program in the task, or pass the path through tessel.untracked"
                )
            else:
                print(
                    f"tessel: task {task} left {name} running. Files that it writes from now on are"
                    " lost, unless they are in tessel.untracked",
                    file=sys.stderr,
                )

    def await_threads(self) -> None:
        """For a task with files: those threads that Python's exit would wait for."""
        began = time.monotonic()
        while late := set(filter(_is_at_work, threading.enumerate())) - set(self._lasting):
            if (waited := time.monotonic() - began) > _GRACE_SECONDS:
                self._lasting.update(late)
                for path in filter(self._is_declared_output, self._written_by(os.getpid())):
                    errors.misuse(
                        f"the task ended while a thread that it started was still running, and"
                        f" {path} was still open. Join that thread in the task"
                    )
                return
            time.sleep(0.0002 + waited / 10)

    def _find(self) -> set[int]:
        """Orphans pass to the template. Most stay in this worker's process group."""
        found, orphans = set(_children("self")), _children(os.getppid())
        for pid in orphans:
            with suppress(ProcessLookupError):
                found |= {pid} if os.getpgid(pid) == os.getpid() != pid else set()
        self._let_off &= found
        writers = set(filter(self._is_writer, found.union(orphans)))
        if found := set(filter(_is_running, found - self._let_off)):
            ours = _descriptors("self")
            inherited = {ours.get(number) for number in "012"}
            channels = {each for each in ours.values() if each.startswith(("pipe:", "socket:"))}
            helpers = (p for p in found if (channels - inherited) & {*_descriptors(p).values()})
            self._let_off.update(helpers)
        return (found - self._let_off) | writers

    def _is_writer(self, pid: int) -> bool:
        """Workers, and the copies that they fork, have our command line."""
        is_program = _read(f"/proc/{pid}/cmdline") != _read("/proc/self/cmdline")
        return is_program and any(map(self._is_declared_output, self._written_by(pid)))

    def _written_by(self, pid: int) -> Iterator[str]:
        for number, path in _descriptors(pid).items():
            with suppress(OSError):
                is_writing = os.lstat(link := f"/proc/{pid}/fd/{number}").st_mode & stat.S_IWUSR
                if is_writing and os.path.samefile(link, self._root + path):
                    yield path
        for child in _children(pid):
            yield from self._written_by(child)


def _is_at_work(thread: threading.Thread) -> bool:
    """A pool's threads are not, between its jobs."""
    is_manager = type(thread).__name__.endswith("ExecutorManagerThread")  # Also in joblib.
    if thread.daemon or is_manager or thread is threading.main_thread():
        return False
    frame = sys._current_frames().get(thread.ident or 0)
    if frame and frame.f_globals.get("__name__") == "concurrent.futures.thread":
        jobs = frame.f_locals.get("work_queue")
        return jobs is None or not jobs.empty() or frame.f_locals.get("work_item") is not None
    return True


def _has_children() -> bool:
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def _is_running(pid: int) -> bool:
    return _read(f"/proc/{pid}/stat").rpartition(") ")[2][:1] not in ("", "Z", "X")


def _children(pid: int | str) -> list[int]:
    with suppress(OSError):
        threads = os.listdir(folder := f"/proc/{pid}/task")
        return [int(each) for n in threads for each in _read(f"{folder}/{n}/children").split()]
    return []


def _descriptors(pid: int | str) -> dict[str, str]:
    found = {}
    with suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                found[number] = os.readlink(f"/proc/{pid}/fd/{number}")
    return found


def _read(path: str) -> str:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        return os.fsdecode(file.read())
    return ""
