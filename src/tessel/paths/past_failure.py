"""The files of a run that goes on past a failure, as under `script.keep_going`."""

import os
import shutil
import threading
from collections.abc import Callable
from contextlib import suppress
from itertools import filterfalse
from stat import S_ISDIR
from typing import Any

from tessel import undo
from tessel.client.link import Link
from tessel.paths import hooks
from tessel.paths.ahead import Ahead
from tessel.paths.describe import Describer
from tessel.paths.history import History
from tessel.paths.names import is_within
from tessel.paths.operands import BY_SCRIPT
from tessel.paths.publish import Publisher
from tessel.paths.table import Table
from tessel.protocol.files import STAGED_BYTES
from tessel.protocol.script import TOO_LARGE, Report
from tessel.protocol.work import SCRATCH_MARK
from tessel.trees import tree
from tessel.undo.files import walk
from tessel.values import origin
from tessel.values.finalizers import flush_open_files

_BATCH = 256


class PastFailure:
    def __init__(
        self,
        lock: threading.RLock,
        link: Link,
        run: undo.Run,
        table: Table,
        history: History,
        publisher: Publisher,
        describer: Describer,
        ahead: Ahead,
        fail: Callable[[Report], None],
    ) -> None:
        self._link, self._run, self._table, self._history = link, run, table, history
        self._publisher, self._describer, self._fail = publisher, describer, fail
        self.obstacle, self.leave_line_by_line = ahead.obstacle, ahead.go_past
        self._is_shells = ahead.is_shells
        self._lock, self._spoilt = lock, dict[str, Report]()

    def begin(self, ticket: int) -> None:
        """The run will end with this failure, whatever the script does until then."""
        self._history.last_safe = ticket

    def spoil(self, failure: Report) -> None:
        """A call that reads what this one has left half written depends on its failure."""
        with self._lock, hooks.unwatched:
            entries = self._table.entries
            paths = [path for path in entries if entries[path].ticket == failure.ticket]
            # The rest of the turn mostly does, and later calls are known by where their inputs are.
            self._publisher.publish(path for path in paths if not _is_scratch(path))
        self._spoilt |= dict.fromkeys(paths, failure)
        if self._spoilt and not self._describer.before_path:
            self._describer.before_path = self._before_path
            hooks.listen(dict.fromkeys(("os.remove", "shutil.rmtree"), self._before_removal))
            hooks.listen({"os.rename": self._before_rename, "open": self._before_open})

    def save(self, ticket: int, folder: str) -> int:
        """Copy all that was written after a failed call to a folder. Return how many files."""
        flush_open_files()  # The undo log must see that.
        with undo.paused():
            return self._save(ticket, folder)

    def _save(self, ticket: int, folder: str) -> int:
        for top in filterfalse(self._is_shells, self._run.changed_since(2 * ticket)):
            for path, status in walk(top):
                if not (S_ISDIR(status.st_mode) or undo.is_placeholder(path) or _is_scratch(path)):
                    with suppress(FileNotFoundError, shutil.SpecialFileError):
                        shutil.copy2(path, _place_in(folder, path), follow_symlinks=False)
        entries = self._table.entries
        paths = sorted(p for p in entries if entries[p].ticket > ticket and not _is_scratch(p))
        for start in range(0, len(paths), _BATCH):
            self._extract({entries[p].version: p for p in paths[start : start + _BATCH]}, folder)
        return sum(not S_ISDIR(status.st_mode) for _, status in walk(folder))

    def _extract(self, paths: dict[int, str], folder: str) -> None:
        link, staging = self._link, self._publisher.staging
        fetched = link.fetch(list(paths), most=STAGED_BYTES - 1, passing=True)
        values = dict(zip(paths, fetched, strict=True))
        staged = self._publisher.stage({v: paths[v] for v in paths if values[v] == TOO_LARGE})
        for version, value in values.items():
            if value == TOO_LARGE and version not in staged:
                (value,) = link.fetch([version], passing=True)
            if not isinstance(value, Report) and len(value):
                place = _place_in(folder, paths[version])
                if (content := staged.get(version) or tree.Tree(value)).items:
                    content.extract(place)
        staging.drop(staged)

    def _before_path(self, path: str, mode: int) -> None:
        if mode & tree.WRITE and (mode & BY_SCRIPT or not mode & tree.READ):
            self._forget(path)
        elif not mode & BY_SCRIPT:
            for each, failure in self._spoilt.items():
                if is_within(path, each) or is_within(each, path):
                    self._fail(failure)

    def _before_removal(self, event: tuple[Any, ...]) -> None:
        if self._spoilt and isinstance(event[0], str | bytes | os.PathLike):
            with suppress(ValueError):  # The operation will say what is wrong.
                self._forget(os.path.realpath(os.fsdecode(event[0])))

    def _before_rename(self, event: tuple[Any, ...]) -> None:
        self._before_removal(event)
        self._before_removal(event[1:])

    def _before_open(self, event: tuple[Any, ...]) -> None:
        if event[2] & os.O_TRUNC:
            self._before_removal(event)

    def _forget(self, top: str) -> None:
        self._spoilt = {p: each for p, each in self._spoilt.items() if not is_within(p, top)}


def _is_scratch(path: str) -> bool:
    return SCRATCH_MARK.decode() in path


def _place_in(folder: str, path: str) -> str:
    """Return a free place for a copy. A path outside the job's folder is spelled from the root."""
    is_inside = is_within(path, origin.directory)
    place = f"{folder}/{os.path.relpath(path, origin.directory if is_inside else '/')}"
    tree.remove(place := os.path.normpath(place))
    os.makedirs(os.path.dirname(place), exist_ok=True)
    return place
