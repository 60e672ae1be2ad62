"""A worker's compiled libraries: each task finds them as the script has said, and leaves residue.

Which task a worker runs next depends on scheduling, so nothing may stay behind. Mostly the
variables can be put back. Where that is unsafe or slow the worker is *spent*, and takes no more.
"""

import ctypes
import mmap
import time

from tessel.ambient import compiled, heap, keepers, threads
from tessel.ambient.memory import is_there
from tessel.values import caches, origin
from tessel.values.residue import State, Variable

#: A new worker takes about this long.
_FREE_SECONDS, _SHARE_OF_TASK = 0.02, 0.1
_ENTRY_BYTES = 8  # Of the kernel's table of pages. The last is not 0 if the page is there.
_libc = ctypes.PyDLL(None)


class Carried:
    """It has work only if there are `compiled.LIBRARIES`."""

    def __init__(self) -> None:
        self.is_spent = False
        self._start: State = {}  # The running task's.
        self.unfit: list[str] = []  #: The libraries that could not take that on.
        self.ran: list[str] = []  #: Those whose code the last task has run.
        #: Whether the next task is to leave its residue here, and whether the last one has.
        self.keeps = self.has_kept = False
        self._descriptors, self._threads = 0, set[int]()  # As the running task began.
        self._names: dict[tuple[int, compiled.Library], bool] = {}  # By a program's id.
        self._is_marked, self._began = False, 0.0  # That time is 0 between tasks.
        compiled.on_load.append(self._on_load)

    def unmark(self) -> None:
        """The script's state or a new program's imports may have set variables."""
        self._is_marked = False

    def before_task(self, start: State) -> None:
        self._start = start
        if self.has_kept:
            return
        if not compiled.LIBRARIES:
            self._began = time.monotonic()
            return
        if not self._is_marked:
            _mark()
        self._is_marked, self._descriptors = True, compiled.count_descriptors()
        self._threads = threads.other_threads()
        for each in compiled.LIBRARIES:
            self._give(each)
        for library in compiled.followed():
            pages = map(ctypes.c_size_t, (library.code.start, len(library.code) * heap.PAGE))
            _libc.madvise(*pages, mmap.MADV_DONTNEED)  # Its code comes back if it is run.
        self._began = time.monotonic()

    def after_task(self, code: bytes, has_caches: bool) -> tuple[set[str], State]:
        """Return the holders that the task has used, and their state."""
        seconds, self._began = time.monotonic() - self._began if self._began else 0.0, 0.0
        self.ran = [library.name for library in ran_so_far()]
        followed = (library for library in compiled.LIBRARIES if library.is_followed)
        used = [each for each in followed if each.name in self.ran or self._is_named(each, code)]
        holders = set[str]().union(*(library.holders for library in used))
        given = {variable.holder for variable in self._start}
        changed = [each for each in compiled.LIBRARIES if each in used or each.holders & given]
        self.has_kept, self.keeps, self._start = self.keeps, False, {}
        if not changed:
            return holders, {}
        look, descriptors = keepers.Look(changed), compiled.count_descriptors()
        for library in filter(used.__contains__, compiled.followed()):
            is_changed = any(variable.holder == library.name for variable in look.state)
            has_files = descriptors > (self._descriptors or library.descriptors)
            older = set() if library.is_needed_only else self._threads | library.older_threads
            has_threads = library.has_threads and threads.other_threads() - older
            if ((has_files or has_threads) and is_changed) or (has_files and library.has_units):
                look.state[Variable(library.name, "")] = keepers.stranded()
                for name in library.memory.of_threads():  # An image of those could hang its taker.
                    look.state.pop(Variable(library.name, name), None)
        if look.state and not self.has_kept:
            limit = time.thread_time() + _FREE_SECONDS + _SHARE_OF_TASK * seconds
            self.is_spent |= has_caches and caches.has_unwatched_entries()
            self.is_spent |= not _put_back(changed, look) or time.thread_time() > limit
        return holders, look.state

    def _on_load(self, library: compiled.Library) -> None:
        if self._began:
            self._give(library)
        else:
            self._is_marked = False

    def _give(self, library: compiled.Library) -> None:
        if self._start and library.is_followed and not keepers.give(library, self._start):
            self.unfit.append(library.name)

    def _is_named(self, library: compiled.Library, code: bytes) -> bool:
        """A task may use a library's variables without running its code."""
        if (key := (id(code), library)) not in self._names:
            self._names[key] = any(_has_word(code, name.encode()) for name in library.functions)
        return self._names[key]


def ran_so_far() -> list[compiled.Loaded]:
    """Return the libraries whose code the running task has run."""
    return list(filter(_has_run, compiled.followed()))


def _mark() -> None:
    for library in compiled.loaded():
        if library.is_beside(origin.directory):  # That was not known as it loaded.
            library.follow()
    compiled.follow_needed()
    for library in compiled.followed():
        library.memory.mark()


def _has_word(code: bytes, word: bytes) -> bool:
    lengths = len(word).to_bytes(4, "little"), bytes([len(word) % 256])
    return word in code and any(length + word in code for length in lengths)


def _has_run(library: compiled.Loaded) -> bool:
    with open("/proc/self/pagemap", "rb", buffering=0) as file:
        file.seek(library.code.start // heap.PAGE * _ENTRY_BYTES)
        return any(file.read(len(library.code) * _ENTRY_BYTES)[_ENTRY_BYTES - 1 :: _ENTRY_BYTES])


def _put_back(libraries: list[compiled.Library], look: keepers.Look) -> bool:
    if look.has_pointers or not all(value.can_travel for value in look.state.values()):
        return False
    changed = {variable.holder for variable in look.state}
    for library in libraries:
        if isinstance(library, compiled.Loaded) and library.name in changed:
            with heap.Heap() as blocks:
                has_all = all(is_there(part, blocks) for part in library.memory.blocks.values())
            if not (has_all and library.is_users) or library.has_threads:
                return False
    for change in look.changes:
        ctypes.memmove(change.address, change.old, len(change.old))
    if parts := [part for library in libraries for part in library.changed_parts()]:
        for part in parts:
            part.reset()
        for library in compiled.LIBRARIES:
            library.mark_parts()
    return True


def checksum() -> int:
    return sum(library.checksum() for library in compiled.LIBRARIES if library.is_followed)
