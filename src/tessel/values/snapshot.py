"""A cheap test that values are as they were.

Values are encoded before and after, with each large block replaced by its hash. Blocks in a private
mapping of a file are not even read: the kernel copies a page on its first write, and says which
pages it has copied. Nor are many plain containers encoded: their items are compared by address.
"""

import enum
import functools
import mmap
import os
import resource
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from tessel.values import arrays, codec
from tessel.values._contents import Contents, classes_of
from tessel.values.encoder import CONSTANT_TYPES, Encoder
from tessel.values.errors import CannotTravel, TaskMisuse
from tessel.values.marks import Ref
from tessel.values.modules import is_user_class
from tessel.values.tables import TableEncoder

MANY_OBJECTS = 64
_PLAIN = dict, list, set, np.ndarray
_FILE_PAGE, _SWAPPED, _PRESENT = 1, 2, 4  # The top three bits of an entry of the page map.


class Mapped:
    """A private mapping of a file, which has not been written to yet."""

    def __init__(self, view: memoryview) -> None:
        self.block = np.frombuffer(view, np.uint8)
        self._start = self.block.ctypes.data
        self._faults = _page_faults()
        self._hashes: dict[tuple[int, int], int] = {}

    def locate(self, block: np.ndarray) -> tuple[int, int] | None:
        offset = block.ctypes.data - self._start
        return (offset, block.nbytes) if 0 <= offset < len(self.block) else None

    def hash(self, block: np.ndarray) -> int | None:
        """Return the hash of a block that lies in this mapping, computing it only once."""
        if (where := self.locate(block)) and where not in self._hashes:
            self._hashes[where] = codec.checksum(block)
        return where and self._hashes[where]

    def is_untouched(self) -> bool:
        faults, self._faults = self._faults, _page_faults()
        if faults == self._faults:
            return True
        first, last = (
            self._start // mmap.PAGESIZE,
            (self._start + len(self.block) - 1) // mmap.PAGESIZE,
        )
        try:
            entries = os.pread(_page_map(os.getpid()), 8 * (last - first + 1), 8 * first)
        except OSError:  # Some sandboxes have no page map. The contents are compared instead.
            return False
        flags = np.frombuffer(entries, "<u8").view(np.uint8)[7::8] >> 5
        return not ((flags == _PRESENT) | (flags == _SWAPPED)).any()


class Snapshot:
    def __init__(
        self,
        values: Sequence[Any],
        foreign: Mapping[int, Any],
        mapped: Sequence[Mapped] = (),
        decoded: Sequence[Any] = (),
        borrowed: int = 0,
    ) -> None:
        """Objects in `foreign`, by id, are somebody else's to watch.

        If the values have just been decoded, `decoded` may be all the objects that got numbers.
        Those hold `borrowed` values of inputs.
        """
        self._contents: Contents | None = None
        are_many = len(decoded) + borrowed >= MANY_OBJECTS
        if are_many and (parts := _take_apart([[*values], *decoded])):
            self._contents, values = parts
        self._values, self._foreign, self._mapped = values, foreign, mapped
        self._taken = self._take()

    def holds(self) -> bool:
        """Return True if nothing has changed. If not, `compare` can say whether it matters."""
        if self._contents is not None and not self._contents.hold():
            return False
        try:
            same = self._take() == self._taken
        except (CannotTravel, TaskMisuse):
            return False
        return same and (not self._mapped or all(part.is_untouched() for part in self._mapped))

    def _take(self) -> Any:
        values = self._values
        if len(values) == 1 and not self._foreign and arrays.is_simple(array := values[0]):
            return (
                array.shape,
                array.dtype,
                self._mark(array) if self._mapped else codec.checksum(array),
            )
        encoder = TableEncoder(self._refer if self._foreign else None)
        encoder.is_eager, encoder.seals = True, 1
        encoding = codec.Encoding(values, views=False, encoder=encoder)
        return encoding.tree, list(encoding.encoder.positions), [*map(self._mark, encoding.buffers)]

    def _refer(self, value: Any) -> Ref | None:
        return Ref(id(value)) if id(value) in self._foreign else None

    def _mark(self, block: np.ndarray) -> Any:
        for part in self._mapped:
            if where := part.locate(block):
                return id(part), where
        return codec.checksum(block)


def _take_apart(objects: Sequence[Any]) -> tuple[Contents, list[Any]] | None:
    """Return what watches all but the arrays, and those. Other objects must be encoded."""
    classes = classes_of(objects)
    if not all(cls in _PLAIN or _is_only_attributes(cls) for cls in classes):
        return None
    found = [each for each in objects if type(each) is np.ndarray] if np.ndarray in classes else []
    if any(each.dtype.hasobject for each in found):
        return None
    contents = Contents((e for e in objects if type(e) is not np.ndarray) if found else objects)
    return None if any(map(_can_change_unnumbered, contents.classes())) else (contents, found)


def _is_only_attributes(cls: type) -> bool:
    return Encoder._handlers[cls] is Encoder._user_instance


def _can_change_unnumbered(cls: type) -> bool:
    """A dtype's fields can get new names, and the user's own kind of date an attribute."""
    is_users = is_user_class(cls) and not issubclass(cls, enum.Enum)
    return issubclass(cls, np.dtype) or (is_users and issubclass(cls, CONSTANT_TYPES))


def changed_read(what: str, path: str, *, is_argument: bool) -> TaskMisuse:
    where = f" (at {path.strip()})" if path else ""
    if is_argument:
        return TaskMisuse(
            f"the task changed its argument `{what}`{where}, which it may only read. Declare it"
            " ReadWrite, or change a copy"
        )
    return TaskMisuse(
        f"the task changed {what}{where}, which the script and other tasks would never see. Pass it"
        " as a ReadWrite or Accumulate argument, or return the new value"
    )


def _page_faults() -> int:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_minflt + usage.ru_majflt


@functools.cache
def _page_map(pid: int) -> int:
    return os.open("/proc/self/pagemap", os.O_RDONLY)
