"""Which pending paths each operation of the standard library has to find on disk."""

import importlib
import mmap
import os
import re
import sys
import threading
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from functools import partial
from os import readlink
from typing import Any
from urllib.parse import unquote

from tessel.ambient import workdir
from tessel.paths.ahead import Ahead
from tessel.paths.describe import Describer
from tessel.paths.disk import Disk
from tessel.paths.hidden import Hidden
from tessel.paths.hooks import SPAWNS, Handler, is_asked_by_tooling
from tessel.paths.names import Name, Names
from tessel.paths.probes import exists
from tessel.paths.publish import Publisher
from tessel.paths.scratch import Scratch, ScratchPath, unwrap
from tessel.paths.snapshots import Snapshots
from tessel.paths.table import Table
from tessel.paths.undeclared.looks import How, Looks

#: How much of a folder an operation needs: that it is there, its children, or everything in it.
ITSELF, CHILDREN, CONTENTS = range(3)
_MAX_PATH, _MAX_PASSED = 4096, 4096
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_TRUNC
_CHANGES = How.WRITE, How.REMOVE, How.CHMOD, How.UTIME
_ANEW = os.O_TRUNC | os.O_EXCL


def _plain_part(path: Any) -> object:
    """Return the path in a URI, or the folder of a pattern, which a library may expand unseen."""
    if type(path) not in (str, bytes) or len(path) > _MAX_PATH:
        return path
    path = os.fsdecode(path)
    if path.startswith(("file:", "sqlite:///")):
        return path.removeprefix("file:").removeprefix("sqlite:///").partition("?")[0]
    if "*" in path and ("/" in path or "*." in path):
        return os.path.dirname(path.partition("*")[0]) or "."
    return path


class Watcher:
    """Turns the script's use of a path into a sync."""

    def __init__(
        self,
        lock: threading.RLock,
        table: Table,
        names: Names,
        snapshots: Snapshots,
        scratch: Scratch,
        disk: Disk,
        publisher: Publisher,
        describer: Describer,
        looks: Looks,
        ahead: Ahead,
    ) -> None:
        self._lock, self._table, self._names, self._snapshots = lock, table, names, snapshots
        self._scratch, self._disk, self._publisher = scratch, disk, publisher
        self._describer, self._looks, self._hidden = describer, looks, Hidden(table, disk)
        self._ahead = ahead

    def handlers(self) -> dict[str, Handler]:
        def on(action: Callable[..., object], *positions: int) -> Handler:
            return lambda arguments: action(*map(arguments.__getitem__, positions))

        look = partial(self._look, ITSELF)
        return {
            "open": on(self._open, 0, 2, 1),
            "os.listdir": on(self._list, 0),
            "os.scandir": on(self._list, 0),
            "os.mkdir": on(self._make_folder, 0, 2),
            "tessel.mkdir": on(self._make_folder, 0, 2),
            "os.chdir": on(self._change_directory, 0),
            "os.remove": on(self._remove, 0, 1),
            "os.rmdir": on(self._remove, 0, 1),
            "shutil.rmtree": on(self._remove, 0),
            "os.rename": on(self._rename, 0, 1, 2, 3),
            "os.link": on(self._link, 0, 1, 2, 3),
            "os.symlink": on(self._symlink, 1, 2),
            "os.truncate": lambda arguments: self._open(arguments[0], os.O_RDWR),
            "os.chmod": on(partial(self._restamp, how=How.CHMOD), 0, 2),
            "os.chown": on(self._restamp, 0, 3),
            "os.utime": on(self._date, 0, 1, 2, 3),
            "sqlite3.connect": on(self._connect, 0),
            "mmap.__new__": on(self._map, 0, 2),
            "tessel.umask": lambda arguments: setattr(self._disk, "umask", arguments[0] & 0o777),
            **{f"os.{verb}xattr": on(look, 0) for verb in ("get", "set", "list", "remove")},
            **{f"tessel.{name}": on(self._ask, 0, 1) for name in ("stat", "lstat", "access")},
            **{f"tessel.{name}": on(look, 0, 1) for name in ("readlink", "open")},
            "tessel.unwaited": on(self._check_unwaited, 0, 1),
            "import": on(self._import, 0),
            **dict.fromkeys(SPAWNS, self._spawn),
        }

    def sync(self, paths: Iterable[object]) -> None:
        """Put everything at and under these paths on disk."""
        paths = list(paths)
        names = [name for path in paths if (name := self._name(_plain_part(path)))]
        if self._bring(names, CONTENTS):
            self.sync(paths)  # What was published may link to a pending path.

    def pass_on(self, paths: list[object]) -> None:
        """A library is about to get this text, and may use it as paths with no audit event."""
        for path in map(_plain_part, paths[:_MAX_PASSED]):
            is_word = type(path) is str and path.isidentifier()
            if not is_word or exists(str(path)):
                self._note(How.PASS, self._name(path))

    def await_undeclared(self, path: object) -> None:
        """The script syncs a path. Unless it is a declared output, any task may be writing it."""
        name = self._name(path)
        is_pending = name and (name.real in self._table.below or self._table.covers(name.real))
        if name and not is_pending and name.real not in self._snapshots.known:
            self._looks.before_sync(name.real)

    def _note(self, how: How, name: Name | None, *, may_wait: bool = True) -> None:
        if name and not name.real.startswith(self._scratch.root):
            if how in _CHANGES:
                self._ahead.before_change(name.real)
            self._looks.before(how, name.real, may_wait=may_wait)

    def _unfollowed(self, path: Any, folder: int | None) -> Name | None:
        """Resolve a path, but not a link at its end."""
        name = self._name(path, folder)
        if name and name.route and name.route[1]:
            head, last = os.path.split(os.fsdecode(path))
            if last not in ("", ".", "..") and (above := self._name(head or ".", folder)):
                return Name(f"{above.real}/{last}", None)
        return name

    def _name(self, path: Any, folder: int | None = None) -> Name | None:
        """Resolve an argument, or return None if it is nothing that a task could be writing."""
        try:
            if type(path) is ScratchPath:
                text = unwrap(path)[0]
            elif type(path) is str:
                text = path
            elif isinstance(path, int):
                return None
            else:
                text = os.fsdecode(path)
            if not text or len(text) > _MAX_PATH:
                return None
            if folder is not None and folder >= 0 and text[0] != "/":
                text = f"{readlink(f'/proc/self/fd/{folder}')}/{text}"
            if self._names.is_current() and (name := self._names.cache.get(text)):
                return name
            if self._scratch.root[:-1] in text and self._scratch.root != "\0":
                with self._lock:
                    return self._describer.name(text)
            return self._describer.name(text)
        except (OSError, TypeError, ValueError):
            return None  # The operation itself will say what is wrong.

    def _bring(self, names: list[Name], depth: int) -> bool:
        """Publish what the paths need. Return whether there was anything."""
        table, involved = self._table, []
        for name in names:
            if (number := self._scratch.number(name.real)) is not None:
                self._scratch.create(number)
            if name.real in table.below or table.covers(name.real):
                involved.append(name.real)
        if not involved:
            return False  # Without the lock, so that other threads' files don't wait for a sync.
        with self._lock:
            needed = [path for each in involved for path in self._needed(each, depth)]
            is_scratch = all(path.startswith(self._scratch.root) for path in needed)
            with nullcontext() if is_scratch else self._ahead.keeping_step():
                self._publisher.publish(path for path in needed if path in table.entries)
        return bool(needed)

    def _needed(self, path: str, depth: int) -> list[str]:
        table = self._table
        if above := table.above(path):
            return above
        if depth == CONTENTS or not self._hidden.exists(path or "/"):  # Then tasks are making it.
            root = self._scratch.root
            wanted = path.startswith(root)
            return [each for each in table.inside(path) if wanted or not each.startswith(root)]
        if depth == CHILDREN:
            children = table.below.get(path, ())
            return [each for child in children for each in self._needed(child, ITSELF)]
        return []

    def _look(self, depth: int, path: object, folder: int | None = None) -> Name | None:
        while (name := self._name(path, folder)) and self._bring([name], depth):
            pass
        self._publisher.dates.date_own_files()
        return name

    def _connect(self, database: object) -> None:
        path = _plain_part(database)
        if type(database) is str and database.startswith("file:"):
            path = unquote(str(path))
        if not (name := self._name(path)) or ":memory:" in str(database):
            return
        is_read_only = re.search("mode=(ro|memory)|immutable=", str(database))
        self._open(name.real, os.O_RDONLY if is_read_only else os.O_RDWR)

    def _open(self, path: object, flags: int, mode: str | None = None) -> None:
        if name := self._look(ITSELF, path):
            if flags & _WRITING and os.path.isdir(name.real):
                return  # It fails, or `tempfile` is about to make a file in there.
            folder = name.real.rpartition("/")[0]
            is_above_pending = bool(flags & os.O_CREAT and folder) and folder in self._table.below
            if is_above_pending and not self._hidden.exists(folder):
                self._look(ITSELF, folder)  # Tasks are making it.
            if not flags & os.O_CREAT or (flags & os.O_RDWR and not flags & _ANEW):
                # HDF5 tries this before it creates a file.
                self._note(How.ASK if flags & os.O_RDWR else How.READ, name)
            if flags & (_WRITING | os.O_CREAT):
                self._note(How.WRITE, name)
            if not flags & os.O_TRUNC:
                self._disk.opened.saw_read(name.real)
            if flags & _WRITING:
                self._disk.opened.saw_write(name.real)
                self._ahead.saw_open(name.real, has_object=bool(mode))
                self._publisher.dates.saw_write(name.real)
                self._changing(name.real, leaving=False)

    def _restamp(
        self, path: object, folder: int | None, how: How = How.READ, *, is_touch: bool = False
    ) -> None:
        # A folder's new mode may shut out what tasks have yet to put there.
        if name := self._look(CONTENTS if how is How.CHMOD else ITSELF, path, folder):
            self._note(how, name)
            self._publisher.dates.saw_write(name.real, is_of_status=not is_touch)

    def _date(self, path: object, seconds: Any, ns: Any, folder: int | None) -> None:
        self._restamp(path, folder, How.UTIME, is_touch=not (seconds or ns))
        if (seconds or ns) and (name := self._name(path, folder)):
            self._publisher.dates.saw_dating(name.real, int(ns[1] if ns else seconds[1] * 10**9))

    def _ask(self, path: object, folder: int | None) -> None:
        if folder is None:
            workdir.note_use(path)
        name = self._look(ITSELF, path, folder)
        if name and not name.real.startswith(self._scratch.root):
            self._note(How.ASK, name)

    def _list(self, path: object) -> None:
        # An import lists the script's folder, and must not wait for the results that go there.
        if is_asked_by_tooling(4):
            return
        where = (".", path) if isinstance(path, int) else ("." if path is None else path, None)
        if (name := self._look(CHILDREN, *where)) and not name.real.startswith(self._scratch.root):
            self._note(How.LIST, name)

    def _check_unwaited(self, path: str, is_listing: int) -> None:
        """A library's thread has used a path, and could not be held up."""
        if not (name := self._name(path)):
            return
        with self._lock:
            is_pending = self._needed(name.real, CHILDREN if is_listing else ITSELF)
        if is_pending:
            raise RuntimeError(
                f"a library used {path} while a task was still writing it, and kept Python from"
                " waiting for that. Call tessel.sync on the path before this line"
            )
        self._note(How.LIST if is_listing else How.READ, name, may_wait=False)

    def _import(self, module: str) -> None:
        """A task may be writing the module."""
        if self._table.entries:
            stems = [f"{folder or '.'}/{module.partition('.')[0]}" for folder in sys.path]
            names = [name for stem in stems if (name := self._name(stem + ".py"))]
            if self._bring(names, ITSELF):
                importlib.invalidate_caches()

    def _make_folder(self, path: object, folder: int) -> None:
        if name := self._look(ITSELF, path, folder):
            self._note(How.READ if exists(name.real) else How.WRITE, name, may_wait=False)
            self._disk.saw_folder_made(name.real)
            if not exists(name.real):
                self._publisher.dates.saw_write(name.real)

    def _change_directory(self, path: object) -> None:
        self._note(How.READ, self._look(ITSELF, path))
        self._names.forget()

    def _remove(self, path: object, folder: int | None = None, *, how: How = How.REMOVE) -> None:
        if name := self._name(path, folder):
            # Removing a link leaves what it points to alone.
            links = name.route[1] if name.route else ()
            if not (links and os.path.islink(path)):  # type: ignore[arg-type]
                name = self._look(CONTENTS, path, folder) or name
                self._note(how, name)
                self._changing(name.real, leaving=True)
            else:
                self._note(how, self._unfollowed(path, folder))
        self._names.forget()

    def _rename(self, source: object, target: object, source_folder: int, folder: int) -> None:
        if name := self._look(CONTENTS, source, source_folder):
            self._note(How.REMOVE, moved := self._unfollowed(source, source_folder))
            if moved and (goal := self._unfollowed(target, folder)):
                self._looks.before_move(moved.real, goal.real)
                self._publisher.dates.saw_write(goal.real, is_of_status=True)
            self._changing(name.real, leaving=False)
        self._remove(target, folder, how=How.WRITE)

    def _link(self, source: object, target: object, source_folder: int, folder: int) -> None:
        self._note(How.READ, self._look(ITSELF, source, source_folder))
        self._symlink(target, folder)

    def _symlink(self, path: object, folder: int) -> None:
        self._restamp(path, folder, How.WRITE)
        self._names.forget()

    def _changing(self, path: str, *, leaving: bool) -> None:
        if self._disk.loans.has(path):
            with self._lock:
                self._snapshots.reclaim(path)
        if leaving and path in self._snapshots.known:
            with self._lock:
                self._snapshots.forget(path)

    def _map(self, descriptor: int, access: int) -> None:
        if descriptor >= 0 and access in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE):
            self._snapshots.mapped.add(os.fstat(descriptor).st_ino)

    def _spawn(self, arguments: tuple[Any, ...]) -> None:
        """Another program may use any file, but a scratch file only if it is told the path."""
        self._looks.before_program()
        root = self._scratch.root
        told = f"{arguments!r} {os.environ!r} {self._names.directory()}"
        self.sync(re.findall(re.escape(root) + r"\d+", told) if root in told else ())
        with self._lock:
            self._publisher.publish([p for p in self._table.entries if not p.startswith(root)])
        self._ahead.before_change()
        self._publisher.dates.before_program()
        self._names.forget()
