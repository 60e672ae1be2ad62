"""Which pending paths each operation of the standard library has to find on disk."""

import importlib
import mmap
import os
import re
import sys
import threading
from collections.abc import Callable, Iterable
from functools import partial
from os import readlink
from pathlib import PurePath
from typing import Any
from urllib.parse import unquote

from tessel.ambient import workdir
from tessel.script.files import uses
from tessel.script.files.commands import converts, edited_by, packs
from tessel.script.files.databases import SIDES, is_database
from tessel.script.files.describe import Describer
from tessel.script.files.disk import Disk
from tessel.script.files.guards import Guards
from tessel.script.files.hidden import Hidden
from tessel.script.files.hooks import SPAWNS, Handler, is_asked_by_tooling
from tessel.script.files.merge import is_folder
from tessel.script.files.names import Name, Names
from tessel.script.files.publish import Publisher
from tessel.script.files.reruns import Reruns
from tessel.script.files.scratch import Scratch, ScratchPath, unwrap
from tessel.script.files.snapshots import Snapshots
from tessel.script.files.stashes import exists
from tessel.script.files.table import Table
from tessel.script.files.undeclared.looks import How, Looks
from tessel.script.files.uses import Found
from tessel.values.untracked import is_untracked

#: How much of a folder an operation needs: that it is there, its children, or everything in it.
ITSELF, CHILDREN, CONTENTS = range(3)
_MAX_PATH, _MAX_PASSED = 4096, 4096
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_TRUNC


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


def _is_there(text: str) -> bool:
    return text.isprintable() and exists(text)


def _words(command: object, *, whole: bool = True) -> list[str]:
    """Return what may be paths in a program's arguments, or in a line of the shell.

    With `whole`, each is taken unsplit too. Otherwise only one that is a file's name is.
    """
    if isinstance(command, list | tuple):
        return [word for each in command for word in _words(each, whole=whole)]
    if not isinstance(command, str | bytes | PurePath) or type(command) is ScratchPath:
        return []
    text = os.fsdecode(command)
    words = re.findall(r"""[^\s"'<>|;&=()]+""", text)
    return words if text in words or not (whole or _is_there(text)) else [text, *words]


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
        guards: Guards,
        reruns: Reruns,
    ) -> None:
        self._lock, self._table, self._names, self._snapshots = lock, table, names, snapshots
        self._scratch, self._disk, self._publisher = scratch, disk, publisher
        self._describer, self._looks, self._hidden = describer, looks, Hidden(table, disk)
        self._usage = disk.usage
        self._guards, self._reruns = guards, reruns

    def handlers(self) -> dict[str, Handler]:
        def on(action: Callable[..., object], *positions: int) -> Handler:
            return lambda arguments: action(*(arguments[i] for i in positions))

        look = partial(self._look, ITSELF)
        return {
            "open": on(self._open, 0, 2),
            "os.listdir": on(self._list, 0),
            "os.scandir": on(self._list, 0),
            "os.mkdir": on(self._make_folder, 0, 2),
            "tessel.mkdir": on(partial(self._make_folder, is_program=True), 0, 2),
            "os.chdir": on(self._change_directory, 0),
            "os.remove": on(self._remove, 0, 1),
            "os.rmdir": on(partial(self._remove, only_if_empty=True), 0, 1),
            "shutil.rmtree": on(self._remove, 0),
            "os.rename": on(self._rename, 0, 1, 2, 3),
            "os.link": on(self._link, 0, 1, 2, 3),
            "os.symlink": on(self._symlink, 1, 2),
            "os.truncate": lambda arguments: self._open(arguments[0], os.O_RDWR),
            "os.chmod": on(partial(self._restamp, how=How.CHMOD), 0, 2),
            "os.chown": on(look, 0, 3),
            "os.utime": on(partial(self._restamp, how=How.UTIME), 0, 3),
            "sqlite3.connect": on(self._connect, 0),
            "socket.connect": lambda arguments: self._reach_out(),
            "mmap.__new__": on(self._map, 0, 2),
            "tessel.umask": lambda arguments: setattr(self._disk, "umask", arguments[0] & 0o777),
            **{f"os.{verb}xattr": on(look, 0) for verb in ("get", "set", "list", "remove")},
            **{f"tessel.{name}": on(self._ask, 0, 1) for name in ("stat", "lstat", "access")},
            **{f"tessel.{name}": on(look, 0, 1) for name in ("readlink", "open")},
            "import": on(self._import, 0),
            **dict.fromkeys(SPAWNS, self._spawn),
            "subprocess.Popen": lambda arguments: self._run(arguments, *arguments[1:]),
            "os.system": lambda arguments: self._run(arguments, *arguments),
            "tessel.ended": on(self._reruns.saw_end, 0),
        }

    def sync(self, paths: Iterable[object], *, explicit: bool = False) -> None:
        """Put everything at and under these paths on disk.

        An `explicit` sync is no use of them. A first run skips it until a path is pending, so a
        resumed one would take it for a new use.
        """
        paths = list(paths)
        names = [name for path in paths if (name := self._name(_plain_part(path)))]
        if self._bring(names, CONTENTS):
            self.sync(paths, explicit=explicit)  # What was published may link to a pending path.
        for name in names:
            if not name.real.startswith(self._scratch.root):
                self._usage.saw_passed(name.real, is_use=not explicit)
            self._usage.saw_change(name.real)

    def see_passed(self, paths: list[object]) -> None:
        """Do as `sync` does, while nothing has ever been pending."""
        for path in map(_plain_part, paths[:_MAX_PASSED]):
            is_path = type(path) is not str or "." in path or "/" in path or _is_there(path)
            if is_path and (name := self._name(path)):
                self._usage.saw_passed(name.real)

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
            self._publisher.publish(needed)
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
        if re.search("mode=(ro|memory)|immutable=", str(database)):
            self._open(name.real, os.O_RDONLY)
        else:
            attached = map(self._name, self._disk.originals.uses.attached_databases())
            for each in name, *filter(None, attached):
                self._guards.rewrites.saw_database(each.real)
                self._open(each.real, os.O_RDWR)

    def _reach_out(self) -> None:
        if not uses.is_importing():
            self._guards.saw_lasting_work()

    def _open(self, path: object, flags: int) -> None:
        if name := self._look(ITSELF, path):
            self._reruns.saw_other_work()
            if flags & _WRITING:
                if os.path.isdir(name.real):
                    return  # It fails, or `tempfile` is about to make a file in there.
                if self._is_attached(name.real, flags):
                    self._guards.rewrites.saw_database(name.real)
                    flags &= ~os.O_CREAT
                self._stop_if_replaced(name.real)
            folder = name.real.rpartition("/")[0]
            is_above_pending = bool(flags & os.O_CREAT and folder) and folder in self._table.below
            if is_above_pending and not self._hidden.exists(folder):
                self._look(ITSELF, folder)  # Tasks are making it.
            if flags & os.O_APPEND and flags & os.O_RDWR and self._disk.originals.uses.truncates():
                flags &= ~(os.O_APPEND | os.O_CREAT * exists(name.real))  # So it is as "r+".
            if flags & os.O_APPEND and not name.real.startswith(self._scratch.root):
                self._usage.saw_append(name.real)
                if self._is_own(name.real):
                    self._guards.saw_append(name.real)
            if not flags & os.O_CREAT:
                # HDF5 tries this before it creates a file.
                self._note(How.ASK if flags & os.O_RDWR else How.READ, name)
            if flags & (_WRITING | os.O_CREAT):
                self._note(How.WRITE, name)
            if not flags & os.O_TRUNC and not name.real.startswith(self._scratch.root):
                self._guards.saw_look(self._usage.saw_read(name.real, by_task=False))
            if not flags & (os.O_TRUNC | os.O_CREAT | os.O_WRONLY):
                self._guards.saw_read(name.real)
            if flags & _WRITING:
                if flags & os.O_CREAT:
                    self._adding(name.real)
                if not flags & os.O_APPEND:
                    self._rewriting(name.real, flags)
                self._usage.saw_opened_to_write(name.real, is_anew=bool(flags & os.O_TRUNC))
                if name.real in self._guards.rewrites.stood:
                    self._usage.firsts.created.discard(name.real)
                self._publisher.dates.saw_write(name.real)
                self._changing(name.real, leaving=False, is_append=bool(flags & os.O_APPEND))
                if flags & os.O_TRUNC and os.path.isfile(name.real) and self._is_own(name.real):
                    self._disk.originals.before_emptying(name.real)

    def _is_attached(self, path: str, flags: int) -> bool:
        """Whether SQLite opens a database that is there, and that no connection was made to."""
        is_kept = flags & (_WRITING | os.O_APPEND | os.O_EXCL) == os.O_RDWR
        if not (is_kept and flags & os.O_CREAT) or path in self._guards.rewrites.databases:
            return False
        return os.path.isfile(path) and os.access(path, os.R_OK) and is_database(path)

    def _rewriting(self, path: str, flags: int = 0) -> None:
        if self._is_own(path):
            if not self._usage.firsts.is_task_input(path):
                in_place, is_exclusive = flags & _WRITING == os.O_RDWR, bool(flags & os.O_EXCL)
                self._guards.saw_write(path, in_place=in_place, is_exclusive=is_exclusive)
            self._usage.saw_progress(path)

    def _adding(self, path: str) -> None:
        if self._usage.firsts.is_task_input(path) and not exists(path) and self._is_own(path):
            self._guards.saw_addition(path)

    def _stop_if_replaced(self, path: str) -> None:
        if self._is_own(path) and os.path.isfile(path):
            self._disk.originals.stop_if_replaced()

    def _is_own(self, path: str) -> bool:
        """Whether a resumed run is to undo the script's changes to a path."""
        if path.startswith(self._scratch.root) or is_untracked(path) or path.endswith(SIDES):
            return False
        return self._disk.originals.uses.is_scripts(path)

    def _restamp(self, path: object, folder: int | None, how: How = How.READ) -> None:
        # A folder's new mode may shut out what tasks have yet to put there.
        if name := self._look(CONTENTS if how is How.CHMOD else ITSELF, path, folder):
            self._note(how, name)
            if how is How.UTIME:
                self._guards.rewrites.saw_touch(name.real)
            self._usage.saw_change(name.real)

    def _ask(self, path: object, folder: int | None) -> None:
        if folder is None:
            workdir.note_use(path)
        name = self._look(ITSELF, path, folder)
        if name and not name.real.startswith(self._scratch.root):
            self._note(How.ASK, name)
            self._guards.saw_look(self._usage.saw_look(name.real), name.real)

    def _list(self, path: object) -> None:
        # An import lists the script's folder, and must not wait for the results that go there.
        if is_asked_by_tooling(4):
            return
        where = (".", path) if isinstance(path, int) else ("." if path is None else path, None)
        if (name := self._look(CHILDREN, *where)) and not name.real.startswith(self._scratch.root):
            self._note(How.LIST, name)
            self._publisher.staging.hide(name.real)
            self._guards.saw_look(self._usage.saw_look(name.real + "/"))

    def _import(self, module: str) -> None:
        """A task may be writing the module."""
        if self._table.entries:
            stems = [f"{folder or '.'}/{module.partition('.')[0]}" for folder in sys.path]
            names = [name for stem in stems if (name := self._name(stem + ".py"))]
            if self._bring(names, ITSELF):
                importlib.invalidate_caches()

    def _make_folder(self, path: object, folder: int, *, is_program: bool = False) -> None:
        if name := self._look(ITSELF, path, folder):
            found = Found.GO_ON if is_program else self._disk.originals.uses.on_finding_folder()
            self._usage.saw_mkdir(name.real, is_strict=found is not Found.GO_ON)
            is_new = not exists(name.real)
            if is_new and self._is_own(name.real):
                self._guards.saw_folder(name.real, found)
                self._adding(name.real)
            self._note(How.WRITE if is_new else How.READ, name, may_wait=False)
            self._usage.saw_creation(name.real)
            self._disk.saw_folder_made(name.real)
            self._usage.saw_change(name.real)

    def _change_directory(self, path: object) -> None:
        self._note(How.READ, self._look(ITSELF, path))
        self._names.forget()

    def _remove(
        self,
        path: object,
        folder: int | None = None,
        *,
        only_if_empty: bool = False,
        how: How = How.REMOVE,
    ) -> None:
        if name := self._name(path, folder):
            # Removing a link leaves what it points to alone.
            links = name.route[1] if name.route else ()
            if not (links and os.path.islink(path)):  # type: ignore[arg-type]
                name = self._look(CONTENTS, path, folder) or name
                self._stop_if_replaced(name.real)
                if how is How.WRITE:
                    self._adding(name.real)
                    self._rewriting(name.real)
                elif self._is_own(name.real):
                    self._guards.saw_removal(name.real)
                if not only_if_empty:
                    self._usage.saw_removal(name.real)
                self._note(how, name)
                self._changing(name.real, leaving=True)
            else:
                self._note(how, link := self._unfollowed(path, folder))
                if link and self._is_own(link.real):
                    self._guards.saw_unlink(link.real)
                    self._usage.saw_removal(link.real)
        self._names.forget()

    def _rename(self, source: object, target: object, source_folder: int, folder: int) -> None:
        goal = None
        if name := self._look(CONTENTS, source, source_folder):
            self._note(How.REMOVE, moved := self._unfollowed(source, source_folder))
            self._stop_if_replaced(name.real)
            self._usage.saw_move(name.real)
            if is_input := self._usage.firsts.is_task_input(name.real):
                self._changing(name.real, leaving=False)
            if moved and (goal := self._unfollowed(target, folder)):
                self._looks.before_move(moved.real, goal.real)
                self._reruns.saw_move(moved.real, goal.real)
                if self._is_own(moved.real):
                    self._guards.saw_move(moved.real, goal.real, is_input=is_input)
                if not is_input and is_folder(moved.real) and self._is_own(goal.real):
                    self._placing_folder(moved.real, goal.real)
            self._changing(name.real, leaving=False)
        self._remove(target, folder, how=How.WRITE)
        if goal and moved:
            self._usage.saw_replacement(goal.real, moved.real)

    def _placing_folder(self, source: str, target: str) -> None:
        """As with a new folder, the same line would go wrong if it found the target there."""
        if self._disk.originals.uses.is_by_user():
            self._usage.saw_mkdir(target, is_strict=True)
            if not exists(target):
                self._guards.saw_folder_placed(source, target)

    def _link(self, source: object, target: object, source_folder: int, folder: int) -> None:
        self._note(How.READ, self._look(ITSELF, source, source_folder))
        self._symlink(target, folder)

    def _symlink(self, path: object, folder: int) -> None:
        self._restamp(path, folder, How.WRITE)
        if (name := self._unfollowed(path, folder)) and self._is_own(name.real):
            self._usage.saw_mkdir(name.real, is_strict=True)
            if not exists(name.real):
                is_caught = self._disk.originals.uses.catches("FileExistsError")
                self._guards.saw_folder(name.real, Found.BRANCH if is_caught else Found.FAIL)
                self._adding(name.real)
        self._names.forget()

    def _changing(self, path: str, *, leaving: bool, is_append: bool = False) -> None:
        self._reruns.saw_change(path, is_append=is_append)
        if self._disk.loans.has(path):
            with self._lock:
                self._snapshots.reclaim(path)
        if self._usage.firsts.is_task_input(path) or path in self._snapshots.known:
            with self._lock:
                if not path.startswith(self._scratch.root):
                    self._usage.keep_from_script(path, leaving=leaving, is_append=is_append)
                if leaving:
                    self._snapshots.forget(path)
        self._usage.firsts.note_write(path)
        if is_folder(path):
            self._usage.firsts.note_gone(path)
        self._usage.saw_change(path)

    def _map(self, descriptor: int, access: int) -> None:
        if descriptor >= 0 and access in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE):
            self._snapshots.mapped.add(os.fstat(descriptor).st_ino)

    def _see_named(self, arguments: tuple[Any, ...]) -> None:
        """A program is likely to look for the paths in its command."""
        is_popen = len(arguments) == 4 and isinstance(arguments[2], str | bytes | PurePath)
        folder = os.fsdecode(arguments[2]) if is_popen else ""
        given = []
        for word in set(_words(arguments[:2])[:_MAX_PASSED]):
            name = self._name(_plain_part(os.path.join(folder, word)))
            if name and self._is_own(name.real):
                self._usage.firsts.note_look(name.real + "/" * ("*" in word))
                if word == arguments[0] or (len(arguments) > 1 and word in _words(arguments[0])):
                    continue  # The program itself.
                if exists(name.real):
                    given.append(name.real + "/" * ("*" in word))
                elif "*" in word or "?" in word:
                    given.append(os.path.dirname(name.real) + "/")
        command = arguments[:2][-1] if arguments else ""
        self._guards.saw_given(given, are_packed=packs(command), are_converted=converts(command))
        for word in edited_by(command):
            if name := self._name(os.path.join(folder, word)):
                self._editing(name.real)

    def _editing(self, path: str) -> None:
        """A text tool changes a file. That goes back if a resumed run is sure to do it again."""
        is_input = self._usage.firsts.is_task_input(path) and os.path.isfile(path)
        if is_input and self._is_own(path) and self._disk.originals.uses.is_always_reached():
            self._usage.saw_removal(path)
            self._changing(path, leaving=False)

    def _spawn(self, arguments: tuple[Any, ...]) -> None:
        """Another program may use any file, but a scratch file only if it is told the path."""
        self._looks.before_program()
        root = self._scratch.root
        told = f"{arguments!r} {os.environ!r} {self._names.directory()}"
        self.sync(re.findall(re.escape(root) + r"\d+", told) if root in told else ())
        with self._lock:
            self._publisher.publish([p for p in self._table.entries if not p.startswith(root)])
        self._publisher.staging.hide()
        self._publisher.dates.date_own_files()
        if not uses.is_importing():
            self._disk.originals.stop_if_replaced()
            self._usage.saw_use(uses.RUN, "")
            self._see_named(arguments)
            self._guards.saw_lasting_work()
        self._usage.saw_change("")
        self._names.forget()

    def _run(
        self, arguments: tuple[Any, ...], command: object, folder: Any = None, env: object = None
    ) -> None:
        """The script starts a program whose end will be heard of."""
        self._spawn(arguments)
        if not uses.is_importing() and (start := self._name(folder or ".")):
            words = _words(command, whole=False)
            paths = (_plain_part(os.path.join(start.real, word)) for word in words[:_MAX_PASSED])
            named = [name.real for name in map(self._name, paths) if name and exists(name.real)]
            named = [path for path in named if not path.startswith(self._scratch.root)]
            self._reruns.saw_start(words, named, start.real, env)
