"""Keeping a compiled model from carrying state from one task to a worker's next.

Which task that is depends on scheduling, so each must find the model as it was loaded. Mostly its
variables can be put back. Where that is unsafe or slow the worker is *spent*, and takes no more.
"""

import ctypes
import time

import numpy as np

from tessel.ambient import compiled, heap
from tessel.values import caches, hooks

#: Putting back takes 6 ms for each MB that changed. A new worker takes about this long.
_FREE_SECONDS, _SHARE_OF_TASK = 0.02, 0.1


class Carried:
    """A worker's. It has work only if there are `compiled.LIBRARIES`."""

    def __init__(self) -> None:
        self.is_spent = False
        self._descriptors = 0
        self._uses: dict[tuple[int, int], bool] = {}  # By a program's id and the libraries' number.
        self._is_marked, self._began = False, 0.0
        hooks.compiled_state = _checksum

    def unmark(self) -> None:
        """The script's state or a new program's imports may have set variables."""
        self._is_marked = False

    def before_task(self, code: bytes) -> None:
        if self._applies_to(code):
            for library in () if self._is_marked else compiled.loaded():
                library.mark()
            self._is_marked, self._descriptors = True, compiled.count_descriptors()
        self._began = time.monotonic()

    def after_task(self, code: bytes, has_caches: bool) -> None:
        if not self._applies_to(code):
            self._is_marked = False
        elif not self._put_back(has_caches):
            self.is_spent = True
        self._descriptors = 0

    def _put_back(self, has_caches: bool) -> bool:
        seconds = time.monotonic() - self._began if self._began else 0.0
        limit = time.thread_time() + _FREE_SECONDS + _SHARE_OF_TASK * seconds
        changes: list[compiled.Change] = []
        descriptors = compiled.count_descriptors()
        for library in compiled.loaded():
            count = len(changes)
            for change in library.data_changes():
                changes.append(change)
                if not library.is_users or library.has_threads or time.thread_time() > limit:
                    return False
            has_files = descriptors > (self._descriptors or library.descriptors)
            if has_files and (len(changes) > count or library.has_units):
                return False
            if any(library.heap_changes()):
                return False
        parts = [part for library in compiled.LIBRARIES for part in library.changed_parts()]
        if not all(part.is_safe_to_reset for part in parts):
            return False
        if has_caches and (changes or parts) and caches.may_hold_compiled_state():
            return False
        if changes and _has_pointers(changes):
            return False
        for address, old, _ in changes:
            ctypes.memmove(address, old, len(old))
        for part in parts:
            part.reset()
        return time.thread_time() < limit

    def _applies_to(self, code: bytes) -> bool:
        if (key := (id(code), len(compiled.LIBRARIES))) not in self._uses:
            names = (name for library in compiled.LIBRARIES for name in library.functions)
            self._uses[key] = any(name.encode() in code for name in names)
        return self._uses[key]


def _checksum() -> int:
    return sum(library.checksum() for library in compiled.LIBRARIES)


def _has_pointers(changes: list[compiled.Change]) -> bool:
    """Say whether a changed word is, or was, an address in this process."""
    old = np.frombuffer(b"".join(_in_words(at, data) for at, data, _ in changes), np.uint64)
    new = np.frombuffer(b"".join(_in_words(at, data) for at, _, data in changes), np.uint64)
    words = np.concatenate([old[old != new], new[old != new]])
    words = words[(words >= heap.LOWEST) & (words < heap.HIGHEST)]
    return heap.is_any_mapped(sorted(set((words - words % heap.PAGE).tolist())))


def _in_words(address: int, data: bytes) -> bytes:
    return bytes(address % 8) + data + bytes(-(address + len(data)) % 8)
