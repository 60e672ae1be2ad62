"""Programs and threads that a task starts and does not wait for, as with `gzip out &`.

What they write after the task's end would be lost, or pass for the next task's. So the task's end
waits. A *helper* is let off: a process that the worker still talks to, such as a pool's,
unless it is a program that has a declared output open for writing.
"""

import os
import re
import resource
import stat
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import chain
from typing import Any
from weakref import WeakSet

from tessel.values import errors
from tessel.worker.files.view import View
from tessel.worker.patience import GRACE_SECONDS, Patience
from tessel.worker.processes import (
    children_of,
    descriptors_of,
    has_children,
    is_running,
    name_of,
    read,
)

#: No task that takes less has started a program.
MIN_SECONDS = 2e-4


class Stragglers:
    def __init__(self, view: View, is_declared_output: Callable[[str], bool]) -> None:
        self._root, self._table = view.root, view.table
        self._is_declared_output = is_declared_output
        self._let_off: set[int] = set()
        self._lasting: WeakSet[Any] = WeakSet()  # Of the joined, those that have been let off.
        self._faults = 0  # Of the children that have ended, so it grows with each.

    def await_programs(self, task: str) -> None:
        """Note a misuse if one is still writing to the task's files in the end."""
        faults = resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
        if faults == self._faults and not has_children():
            return
        self._faults, patience = faults, Patience(task)
        while late := self._find():
            if patience.waited > GRACE_SECONDS:
                busy = list(filter(self._works_on_output, late))
                if not busy or not patience.lasts(busy, name_of(busy[0])):
                    break
            patience.pause()
        self._let_off |= late
        for pid in late:
            if path := next(self._written_by(pid), None):
                errors.misuse(
                    f"the task ended while {name_of(pid)}, which it started, was still writing"
                    f" {path}. Wait for that program in the task, or pass the path through"
                    " tessel.untracked"
                )
            else:
                _tell_left(task, name_of(pid))

    def await_joined(self, task: str) -> bool:
        """Wait for the threads and processes that Python's exit would. Return whether for any."""
        if not (late := self._unjoined()):
            return False
        patience = Patience(task)
        with self._table:
            while late and patience.lasts([os.getpid()], late[0].name):
                patience.pause()
                late = self._unjoined()
            self._lasting.update(late)
            for each in late:
                pid = getattr(each, "pid", os.getpid())
                if path := next(filter(self._is_declared_output, self._written_by(pid)), None):
                    errors.misuse(
                        f"the task ended while {each.name}, which it started, was still running,"
                        f" and {path} was still open. Join that thread or process in the task"
                    )
                else:
                    _tell_left(task, each.name)
        return True

    def _unjoined(self) -> list[Any]:
        threads = threading.enumerate()
        found = [*filter(_is_at_work, threads), *_working_processes(threads)]
        return [each for each in found if each not in self._lasting]

    def _find(self) -> set[int]:
        """Orphans pass to the template."""
        orphans = children_of(os.getppid())
        found = {*children_of("self"), *filter(self._is_own_orphan, orphans)}
        self._let_off &= found
        writers = set(filter(self._is_writer, found.union(orphans)))
        if found := set(filter(is_running, found - self._let_off)):
            ours = descriptors_of("self")
            inherited = {ours.get(number) for number in "012"}
            channels = {each for each in ours.values() if each.startswith(("pipe:", "socket:"))}
            helpers = (p for p in found if (channels - inherited) & {*descriptors_of(p).values()})
            self._let_off.update(helpers)
        return (found - self._let_off) | writers

    def _is_own_orphan(self, pid: int) -> bool:
        """Most stay in this worker's process group. A daemon has this worker's view."""
        with suppress(OSError):
            if os.getsid(pid) == os.getsid(0):
                return os.getpgid(pid) == os.getpid() != pid
            if os.readlink(f"/proc/{pid}/cwd") == "/" and not self._works_on_output(pid):
                return False  # It is a service.
            name, variables = self._table.name, read(f"/proc/{pid}/environ")
            # One that is just starting a program has no variables, for a moment.
            return not variables or name in variables or name in read(f"/proc/{pid}/maps")
        return False

    def _works_on_output(self, pid: int) -> bool:
        """Whether a program runs in a declared output, names one, or writes to one."""
        with suppress(OSError):
            folder = os.readlink(f"/proc/{pid}/cwd")
            words = ".", *re.findall(r"[^\s\0;&|<>()='\"]+", read(f"/proc/{pid}/cmdline"))
            paths = (os.path.normpath(os.path.join(folder, word)) for word in words)
            if any(map(self._is_declared_output, chain(paths, self._written_by(pid)))):
                return True
        return any(map(self._works_on_output, children_of(pid)))

    def _is_writer(self, pid: int) -> bool:
        """Workers, and the copies that they fork, have our command line."""
        is_program = read(f"/proc/{pid}/cmdline") != read("/proc/self/cmdline")
        return is_program and any(map(self._is_declared_output, self._written_by(pid)))

    def _written_by(self, pid: int) -> Iterator[str]:
        for number, path in descriptors_of(pid).items():
            with suppress(OSError):
                is_writing = os.lstat(link := f"/proc/{pid}/fd/{number}").st_mode & stat.S_IWUSR
                if is_writing and os.path.samefile(link, self._root + path):
                    yield path
        for child in children_of(pid):
            yield from self._written_by(child)


def _tell_left(task: str, name: str) -> None:
    print(
        f"tessel: task {task} left {name} running. Files that it writes from now on are lost,"
        " unless they are in tessel.untracked",
        file=sys.stderr,
    )


def _is_pool_manager(thread: threading.Thread) -> bool:
    return type(thread).__name__.endswith("ExecutorManagerThread")  # Also in joblib.


def _working_processes(threads: list[Any]) -> list[Any]:
    """Those of `multiprocessing` that end by themselves, unlike a pool's or a manager's."""
    if not (started := getattr(sys.modules.get("multiprocessing.process"), "_children", None)):
        return []
    pooled = {
        pid for each in filter(_is_pool_manager, threads) for pid in list(each.processes or ())
    }
    stoppers = list(sys.modules["multiprocessing.util"]._finalizer_registry.values())
    managed = {id(argument) for each in stoppers for argument in each._args or ()}
    return [
        each
        for each in list(started)
        if not each.daemon and id(each) not in managed and each.pid not in pooled
        if each._parent_pid == os.getpid() and each.is_alive()
    ]


def _is_at_work(thread: Any) -> bool:
    """A pool's threads are not, between its jobs."""
    if thread.daemon or thread is threading.main_thread():
        return False
    if _is_pool_manager(thread):
        return bool(thread.pending_work_items)
    frame = sys._current_frames().get(thread.ident or 0)
    if frame and frame.f_globals.get("__name__") == "concurrent.futures.thread":
        jobs = frame.f_locals.get("work_queue")
        return jobs is None or not jobs.empty() or frame.f_locals.get("work_item") is not None
    return True
