"""The files that the script has open for writing at each call, and their unwritten text.

If a call fails line by line, such a file gets that text as it is closed. So it can go back to the
call, unless more might be written before the closing: by a library that keeps state of its own, or
by clean-up code, whose writes to an open file raise no event.
"""

import fcntl
import gc
import io
import os
import sys
import weakref
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from tessel.launch import embedded
from tessel.paths import _buffers
from tessel.paths.cleanups import Around, closed_first
from tessel.paths.hooks import unwatched
from tessel.paths.merge import each_open_path
from tessel.undo import Unwritten
from tessel.undo.files import is_within
from tessel.undo.stores import is_inside
from tessel.values import origin
from tessel.values.untracked import is_untracked

_BINARY = io.BufferedWriter, io.BufferedRandom
_LAYERS = {io.TextIOWrapper, *_BINARY, io.FileIO}


class _State(NamedTuple):
    """How a file is, from one call until its next state."""

    ticket: int
    path: str
    offset: int = 0
    text: bytearray | None = None  # Later states add to it. None if the file cannot go back.
    size: int = 0


class Handle:
    def __init__(self, path: str, ticket: int, file: Any) -> None:
        self.path, self.calls = path, range(ticket, sys.maxsize)
        self._file: Callable[[], Any] = weakref.ref(file) if file else lambda: None
        self._appends = False
        with _unless_closed():
            self._appends = bool(
                file and fcntl.fcntl(_number_of(file), fcntl.F_GETFL) & os.O_APPEND
            )
        self.is_shared = False  #: With another handle, or with a program.
        self._states = deque([_State(ticket, path)])

    @property
    def file(self) -> Any:
        """Python's outermost object, while that is open."""
        try:
            return None if (file := self._file()) is None or file.closed else file
        except ValueError:  # It is detached.
            return None

    @property
    def is_pythons(self) -> bool:
        return isinstance(self._file, weakref.ref)

    def note(self, ticket: int, *, can_go_back: bool) -> None:
        last, file = self._states[-1], self.file
        found = _unwritten(file) if file and can_go_back and not self.is_shared else None
        state = _State(ticket, self.path)
        if found:
            offset, text = -1 if self._appends else found[0], last.text
            if text is not None and found[1].startswith(text):
                text += found[1][len(text) :]
            else:
                text = bytearray(found[1])
            state = _State(ticket, self.path, offset, text, len(text))
        if state[1:] != last[1:]:
            self._states.append(state)

    def at(self, ticket: int) -> tuple[str, Unwritten | None]:
        """Return its path at a call, and its unwritten text if it can go back to that."""
        state = [each for each in self._states.copy() if each.ticket <= ticket][-1]
        if state.text is None:
            return state.path, None
        return state.path, Unwritten(state.offset, bytes(state.text[: state.size]))

    def count_unwritten(self) -> int:
        found = _unwritten(file) if (file := self.file) else None
        return len(found[1]) if found else 0

    def stamp(self) -> tuple[int, ...]:
        """Return what any write to a text file changes."""
        with unwatched, suppress(OSError):
            status = os.stat(self.path)
            return status.st_size, status.st_mtime_ns, self.count_unwritten()
        return ()

    def release(self, ticket: int) -> None:
        while len(self._states) > 1 and self._states[1].ticket <= ticket:
            self._states.popleft()


class Held:
    def __init__(
        self, has_programs: Callable[[], bool], list_written: Callable[[], list[str]]
    ) -> None:
        self._has_programs, self._list_written = has_programs, list_written
        self.open: dict[str, Handle] = {}
        self._closed: deque[Handle] = deque()
        own = os.path.realpath(embedded.home() / "jobs") + "/"
        #: Those that were open before the run.
        self.earlier = {path for path in origin.open_files if not path.startswith(own)}
        #: Since the last call, with whether Python has an object for each.
        self.opened: dict[str, bool] = {}
        self.has_changed = False  #: Since then, the script may have renamed one, or handed it on.

    def take_over_earlier(self) -> None:
        self.opened |= {path: True for path in self.earlier if not is_untracked(path)}
        self.earlier = set()

    def take_over_all(self, but: set[str]) -> None:
        with unwatched:
            found = set(each_open_path(to_write=True)) - self.earlier
        own = (path for path in found if not (is_within(path, but) or is_inside(path)))
        self.opened |= {path: True for path in own if not is_untracked(path)}

    def before_call(self, ticket: int, around: Around) -> None:
        managers = closed_first(around)
        has_closed = any(each.is_pythons and not each.file for each in self.open.values())
        if self.opened or self.has_changed or has_closed:
            self.look(ticket, managers)
        for handle in list(self.open.values()):
            if (file := handle.file) is not None:
                # Whatever wraps a binary file may end it with more bytes, as `gzip` does.
                is_left_alone = len(managers) == len(around) and type(file) is io.TextIOWrapper
                is_closed = any(file is each for each in managers)
                handle.note(ticket, can_go_back=is_left_alone or is_closed)

    def look(self, ticket: int, likely: list[Any]) -> None:
        """Find what has been opened, closed or renamed before this call."""
        opened, self.opened, self.has_changed = self.opened, {}, False
        with unwatched:
            paths = Counter(self._list_written())
            for handle in list(self.open.values()):
                if file := handle.file:
                    with _unless_closed():
                        place = os.readlink(f"/proc/self/fd/{_number_of(file)}")
                        handle.path = place if handle.file else handle.path
                elif handle.is_pythons or handle.path not in paths:
                    handle.calls = range(handle.calls.start, ticket)
                    self._closed.append(handle)
                    opened.setdefault(handle.path, False)  # A mapping may have outlived it.
            self.open = {
                handle.path: handle for handle in self.open.values() if ticket in handle.calls
            }
            for path in filter(os.path.isfile, paths.keys() & opened.keys()):
                if path in self.open:
                    self.open[path].is_shared = True
                else:
                    file = _find_object(path, likely) if opened[path] else None
                    self.open[path] = Handle(path, ticket, file)
                    self.open[path].is_shared = paths[path] > 1
            own = [each for each in self.open.values() if each.file and not each.is_shared]
            for handle in own if own and self._has_programs() else ():
                handle.is_shared = True

    def at(self, ticket: int) -> list[Handle]:
        handles = *self._closed.copy(), *self.open.values()
        return [handle for handle in handles if ticket in handle.calls]

    def release(self, ticket: int) -> None:
        """No call before this one can be gone back to."""
        while self._closed and self._closed[0].calls.stop <= ticket:
            self._closed.popleft()
        for handle in list(self.open.values()):
            handle.release(ticket)


def _unless_closed() -> suppress:
    """Another thread may close a file at any moment. It then cannot go back."""
    return suppress(OSError, ValueError)


def _number_of(file: Any) -> int:
    """Tessel may have given the object a method that waits for tasks."""
    inner = getattr(file, "buffer", file)
    return io.FileIO.fileno(getattr(inner, "raw", inner))


def _unwritten(file: Any) -> tuple[int, bytes] | None:
    """Return where a file's unwritten bytes will go, and those."""
    is_text = type(file) is io.TextIOWrapper
    with _unless_closed():
        inner = file.buffer if is_text else file
        early = _buffers.in_binary(inner) if type(inner) in _BINARY else b""
        if early is not None:
            late = _buffers.in_text(file) if is_text else b""
            return type(inner).tell(inner) - len(early), early + late
    return None


def _find_object(path: str, likely: list[Any]) -> Any:
    """It has just been made, so it is mostly among the collector's youngest."""
    for age in range(4):
        files = []
        for each in gc.get_objects(age - 1) if age else likely:
            if type(type(each)) is type and type(each) in _LAYERS:
                with suppress(OSError, TypeError, ValueError):  # It is closed, or in memory.
                    files += [each] * (os.readlink(f"/proc/self/fd/{_number_of(each)}") == path)
        if files:
            return min(files, key=lambda e: (type(e) is not io.TextIOWrapper, type(e) is io.FileIO))
    return None
