"""The part of `tessel run --check` that watches files."""

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from tessel.check.findings import Findings
from tessel.check.links import Links
from tessel.objects.containers import Search
from tessel.paths import hooks
from tessel.trees import tree
from tessel.usercode.modes import Mode

_READ_ONLY = (Mode.READ_FILE, Mode.READ_DIR)
_NOT_FILES = ("/dev/", "/proc/")


class FileCheck:
    def __init__(self, findings: Findings) -> None:
        self.unsynced: dict[str, str] = {}  #: For each path, the task that wrote it.
        self._fault, self._note = findings.fault, findings.note
        self._task, self._links = "", Links(findings)
        self._declared: dict[str, Mode] = {}
        self._old: set[str] = set()  # WriteFile paths that still hold what was there before.
        self._undeclared: set[str] = set()  # Paths that the running task has written.
        hooks.listen({"open": self._on_open, "tessel.stat": self._on_stat})

    @contextlib.contextmanager
    def watching(self, task: str, uses: list[tuple[Mode, object]]) -> Iterator[None]:
        with hooks.unwatched:
            declared = {path: mode for mode, argument in uses for path in paths_in(argument)}
            reads = [path for path, mode in declared.items() if mode in _READ_ONLY]
            before = list(map(_contents, reads))
            writes = [path for path, mode in declared.items() if mode is Mode.WRITE_FILE]
            self._old = set(filter(os.path.exists, writes))
            self._links.before_task(declared)
        self._task, self._declared, self._undeclared = task, declared, set()
        try:
            yield
        finally:
            self._task = ""
        with hooks.unwatched:
            for path, signature in zip(reads, before, strict=True):
                if _contents(path) != signature:
                    self._fault(f"{task} changed {path}, which it may only read")
            self._links.after_task(declared.keys(), set(writes))
            for path in filter(os.path.exists, sorted(self._undeclared)):
                self._note(f"{task} wrote {path}, which it does not declare as a WriteFile")
        self.unsynced.update((path, task) for path in declared if path not in reads)

    def look_at_links(self) -> None:
        with hooks.unwatched:
            self._links.look()

    def sync(self, paths: list[Any]) -> None:
        with hooks.unwatched:
            synced = paths_in(paths)
        self.unsynced = {
            path: task
            for path, task in self.unsynced.items()
            if not _is_under(path, synced) and not any(_is_under(each, [path]) for each in synced)
        }

    def _on_open(self, event: tuple[Any, ...]) -> None:
        name, _, flags = event
        if not self._task:
            return self._use(name)
        for path in paths_in(name):
            if path in self._old and not flags & os.O_TRUNC:
                say = self._fault if flags & os.O_APPEND else self._note
                say(f"{self._task} uses what was in {path}; declare it as a ReadWriteFile")
            self._old.discard(path)
            if _is_under(path, [*self._declared]) or path.startswith(_NOT_FILES):
                continue
            if flags & os.O_ACCMODE and "__pycache__" not in path:
                self._undeclared.add(path)
            elif _is_under(path, [*self.unsynced]):
                self._note(f"{self._task} reads {path}, which it does not declare as a ReadFile")
        return None

    def _on_stat(self, event: tuple[Any, ...]) -> None:
        self._use(event[0])
        for path in self._old.intersection(paths_in(event[0])) if self._task else ():
            self._note(f"{self._task} looks for the old {path}, so that acts as a ReadWriteFile")

    def _use(self, name: object) -> None:
        if self._task or not self.unsynced:
            return
        for path in paths_in(name):
            for written in [each for each in self.unsynced if _is_under(path, [each])]:
                writer = self.unsynced.pop(written)
                self._note(f"this waits for {path}, which {writer} wrote, as tessel.sync would")


def _contents(path: str) -> object:
    """Leave out change times, which a new hard link moves."""
    return [item[:4] + item[5:] for item in tree.signature(path)]


def paths_in(argument: object) -> list[str]:
    search = Search(paths=True)
    search.add((argument,))
    names = (os.fsdecode(path) for path in search.paths)
    return [os.path.realpath(name) for name in names if "\0" not in name]


def _is_under(path: str, roots: list[str]) -> bool:
    return any(path == root or path.startswith(root + os.sep) for root in roots)
