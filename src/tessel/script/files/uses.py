"""How a run uses the files on disk, in terms that a later run can compare with its own.

A use is by a task, which is known by its name, or by the script, and then known by the text of the
script's lines on the stack. Both survive edits elsewhere in the script.
"""

import os
import re
import sys
import threading
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from enum import Enum, auto
from functools import cached_property
from traceback import walk_stack
from types import FrameType
from typing import NamedTuple

import xxhash

from tessel.script.files.branches import Branches
from tessel.values import origin

#: The script asks about a path, lists it, reads it, or passes it to compiled code.
ASK, LIST, READ, PASS = "ask", "list", "read", "pass"
APPEND = "append"  #: The script opens a file to add to it.
MOVE = "move"  #: The script renames a path.
RUN = "run"  #: The script starts a program, which may read any path.
#: A task reads a path or updates it, as it is on disk; or updates what the run has written there.
TASK_READ, UPDATE, UPDATE_AGAIN = "task-read", "update", "update-again"
READS = READ, TASK_READ, UPDATE, PASS
_BY_SCRIPT = ASK, LIST, READ, PASS
_MAKERS = "os", "pathlib", "shutil"  # These modules make folders for their callers.
_ATTACHED = rb"""(?i)\battach\s+(?:database\s+)?\\?["']([\w./ -]+)\\?["']\s+as\b"""
_AGENTS = "tessel", "subprocess", *_MAKERS  # These do no more than their callers ask.
_WRITES_SQL = rb"(?i)insert\s+(into|or)|update\s+\S+\s+set|delete\s+from|to_sql|commit\("
_LIBRARIES = {"tessel", *sys.stdlib_module_names}


class Found(Enum):
    """What a script does if a folder that it makes is there already."""

    GO_ON = auto()
    BRANCH = auto()
    FAIL = auto()


class Use(NamedTuple):
    kind: str
    path: str
    by: str


def is_within(path: str, folder: str) -> bool:
    return path == folder or path.startswith(folder + "/")


def task_name(function: object) -> str:
    return f"{getattr(function, '__module__', '')}:{getattr(function, '__qualname__', '')}"


class Uses:
    """This run's uses. Any thread may add to them."""

    def __init__(self) -> None:
        self._file = getattr(sys.modules.get("__main__"), "__file__", "")
        self._source = b""
        with suppress(OSError), open(self._file, "rb") as file:  # Now, before it is edited.
            self._source = file.read()
        # By folder, then by kind and user: the names in it.
        self._names: dict[str, defaultdict[tuple[str, str], set[str]]] = {}
        self._subfolders: defaultdict[str, set[str]] = defaultdict(set)
        self._tests: dict[str, bool] = {}

    def add(self, use: Use) -> None:
        folder, _, name = use.path.rpartition("/")
        if folder not in self._names:
            self._names.setdefault(child := folder, defaultdict(set))
            while child and child not in self._subfolders[parent := child.rpartition("/")[0]]:
                self._subfolders[parent].add(child)
                child = parent
        self._names[folder][use.kind, use.by].add(name)

    def of(self, path: str) -> list[Use]:
        """Return the uses of this very path."""
        folder, _, name = path.rpartition("/")
        groups = list(self._names.get(folder, {}).items())
        return [Use(kind, path, by) for (kind, by), names in groups if name in names]

    def around(self, path: str) -> list[Use]:
        """Return the uses that may have depended on what is at or under `path`."""
        found, folders = self.of(path), [path]
        for folder in folders:  # The list grows as it is read.
            folders += self._subfolders.get(folder, ())
            for (kind, by), names in list(self._names.get(folder, {}).items()):
                found += [Use(kind, f"{folder}/{name}", by) for name in list(names)]
        while path:
            path = path.rpartition("/")[0]
            found += [use for use in self.of(path) if use.kind != ASK]
        return found

    def looks_at(self, path: str) -> list[Use]:
        """Return the script's looks at a path, but not a library's as it writes that path."""
        looks = [use for use in self.of(path) if use.kind in (ASK, LIST, READ) and _has_lines(use)]
        here = self.lines() if looks and not self.is_in_own_module() else None
        return [use for use in looks if use.by != here]

    def listings_above(self, path: str) -> list[Use]:
        found = self.of(path.rpartition("/")[0])
        return [use for use in found if use.kind == LIST and _has_lines(use)]

    def is_listed_by_task(self, path: str) -> bool:
        return any(use.kind == LIST and ":" in use.by for use in self.of(path.rpartition("/")[0]))

    def was_sought(self, path: str) -> bool:
        """Whether the script has asked about a path, or tested a listing that would have it."""
        if any(use.kind in (ASK, LIST) and _has_lines(use) for use in self.of(path)):
            return True
        return any(map(self._is_test, {use.by for use in self.listings_above(path)}))

    def is_in_own_module(self) -> bool:
        """Whether the script's present line has called another file of the user's."""
        frame: FrameType | None = sys._getframe()
        while frame and frame.f_globals.get("__file__") != self._file:
            if self._is_users(frame):
                return True
            frame = frame.f_back
        return False

    def is_by_user(self) -> bool:
        """Whether the user's own code, and no library, has asked for what is being reported."""
        for frame, _ in walk_stack(sys._getframe()):
            if frame.f_globals.get("__name__", "").partition(".")[0] not in _AGENTS:
                return self._is_users(frame)
        return False

    def is_scripts(self, path: str) -> bool:
        """Whether a path that is being changed is no library's settings or cache."""
        folders = path.rpartition("/")[0].removeprefix(origin.directory).split("/")
        if any(name[:1] == "." and os.fsencode(name) not in self._source for name in folders):
            return False
        frame: FrameType | None = sys._getframe()
        while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
            if frame.f_code.co_name == "<module>" and self._is_users(frame):
                return True
            frame = frame.f_back
        return frame is None

    def is_always_reached(self) -> bool:
        """Whether a resumed run will come to the present line too, whatever it finds."""
        return not self.is_in_own_module() and self.branches.always_reaches(self.numbers())

    def is_called_by(self, *modules: str) -> bool:
        """Whether one of these modules, or one inside them, is on the stack."""
        names = (f"{frame.f_globals.get('__name__')}." for frame, _ in walk_stack(None))
        return any(name.startswith(f"{module}.") for name in names for module in modules)

    def catches(self, error: str) -> bool:
        """Whether the script's present function deals with such an error from its present line."""
        return any(self.branches.catches(line, error) for line in self.numbers()[:1])

    def on_finding_folder(self) -> Found:
        """Say what the script would do if the `os.mkdir` that is being reported failed."""
        frame: FrameType | None = sys._getframe()
        while frame and frame.f_globals.get("__name__", "").startswith("tessel."):
            frame = frame.f_back
        callers = []
        while frame and frame.f_globals.get("__name__", "").partition(".")[0] in _MAKERS:
            if frame.f_code.co_name in ("mkdir", "makedirs"):
                callers.append(frame.f_locals.get("exist_ok"))
            frame = frame.f_back
        # With two callers, it is a parent, or the second try of what has been reported.
        if not frame or any(callers) or len(callers) > 1:
            return Found.GO_ON
        names = frame.f_code.co_names
        if not callers and "mkdir" not in names:  # It is compiled code's.
            return Found.GO_ON
        if frame.f_globals.get("__file__") == self._file:
            if self.branches.only_ensures_folder(frame.f_lineno):
                return Found.GO_ON
            return Found.BRANCH if self.catches("FileExistsError") else Found.FAIL
        is_uncaught = self._is_users(frame) and {"FileExistsError", "OSError"}.isdisjoint(names)
        return Found.FAIL if is_uncaught else Found.GO_ON

    def mentions(self, pattern: bytes, lines: Collection[int] | None = None) -> bool:
        """Whether these lines of the script, or any, match."""
        numbered = enumerate(self._source.splitlines(), 1)
        text = b"\n".join(line for number, line in numbered if lines is None or number in lines)
        return bool(re.search(pattern, text))

    def writes_sql(self) -> bool:
        return self.mentions(_WRITES_SQL)

    def truncates(self) -> bool:
        """Whether the script may cut short the file that it is opening, which no hook would see."""
        if b".truncate(" not in self._source:
            return False
        return self.mentions(rb"\.truncate\(", self.branches.users([[n] for n in self.numbers()]))

    def attached_databases(self) -> list[str]:
        """Return those that the script's SQL names. SQLite opens them unseen."""
        return [os.fsdecode(name) for name in re.findall(_ATTACHED, self._source)]

    def numbers(self) -> list[int]:
        """Return the script's lines on the stack, innermost first."""
        return [frame.f_lineno or 0 for frame in self._frames()]

    def exactly(self, numbers: Iterable[int]) -> str:
        """Name a stack as `lines` does, but tell lines of the same text apart."""
        digests = [(n, self._digests[n - 1]) for n in numbers if 0 < n <= len(self._digests)]
        return " ".join(f"{digest}.{self._numbers[digest].index(n)}" for n, digest in digests)

    def numbers_of(self, by: str) -> list[list[int]]:
        """Return the same for a use: for each frame, the lines that have its text."""
        return [self._numbers.get(digest, []) for digest in by.split()]

    def lines(self) -> str:
        """Return the `by` of what the script is doing."""
        digests = self._digests
        numbers = [frame.f_lineno or 0 for frame in self._frames()]
        return " ".join([digests[n - 1] for n in numbers if 0 < n <= len(digests)])

    def place(self) -> str:
        """Name the script's current line, for an error."""
        return next((f"{self._file}:{frame.f_lineno}" for frame in self._frames()), self._file)

    def is_among(self, use: Use, earlier: Collection[Use]) -> bool:
        """Whether an earlier run made this use, or one that has since been edited into it."""
        kinds = _BY_SCRIPT if use.kind in _BY_SCRIPT else (use.kind,)
        # A word is taken for a path only once that exists, so it may be new on an old line.
        same = use.by if use.kind == PASS else None
        return use in earlier or any(
            other.path == use.path
            and other.kind in kinds
            and (other.by in (same, "") or self.is_gone(other))
            for other in earlier
        )

    def is_gone(self, use: Use) -> bool:
        """Whether its task or line is no longer there. A line made into a comment still is."""
        module, is_task, name = use.by.partition(":")
        if is_task:
            return not hasattr(sys.modules.get(module), name.partition(".")[0])
        return not all(self.numbers_of(use.by))

    def _is_test(self, by: str) -> bool:
        if by not in self._tests:
            self._tests[by] = self.branches.reach(self.numbers_of(by), (), True).is_test
        return self._tests[by]

    def _frames(self) -> list[FrameType]:
        own = self._frames_from(sys._getframe(2))
        is_aside = not own and threading.current_thread() is not threading.main_thread()
        return self._frames_from(waiting_frame()) if is_aside else own

    def _frames_from(self, frame: FrameType | None) -> list[FrameType]:
        found = []
        while frame:
            if frame.f_globals.get("__file__") == self._file:
                found.append(frame)
            frame = frame.f_back
        return found

    @cached_property
    def _digests(self) -> list[str]:
        return [xxhash.xxh32_hexdigest(line.strip(b"# \t")) for line in self._source.splitlines()]

    @cached_property
    def branches(self) -> Branches:
        return Branches(self._source)

    @cached_property
    def _numbers(self) -> dict[str, list[int]]:
        numbers: dict[str, list[int]] = {}
        for number, digest in enumerate(self._digests, 1):
            numbers.setdefault(digest, []).append(number)
        return numbers

    def _is_users(self, frame: FrameType) -> bool:
        file, name = frame.f_code.co_filename, frame.f_globals.get("__name__", "")
        is_library = "-packages/" in file or name.partition(".")[0] in _LIBRARIES
        return not is_library and file.startswith("/")


def _has_lines(use: Use) -> bool:
    return bool(use.by) and ":" not in use.by


def waiting_frame() -> FrameType | None:
    """Return the main thread's frame if it is in Zarr, which does its work on other threads."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_globals.get("__name__", "").partition(".")[0] != "zarr":
        frame = frame.f_back
    return frame


def is_importing() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
        frame = frame.f_back
    return frame is not None
