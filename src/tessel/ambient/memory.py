"""A compiled library's variables, with the blocks that they lead to, and how those have changed."""

import contextlib
import ctypes
import re
from bisect import bisect_right
from collections.abc import Iterator
from typing import NamedTuple

from tessel.ambient import _blocks, elf, heap
from tessel.ambient.heap import PAGE, Heap
from tessel.ambient.threads import Threads

#: Variables that the makers of extension modules add.
_BOOKKEEPING = re.compile(r"__pyx_(?!v_)|.*(pybind11|nanobind|f2py_|_parser\b)")
SPAN = 2**16  #: No change is larger.
STATIC, OF_THREAD = "static", "thread"  #: Parts. Each block is one too.
#: The part of a thread that no other process has; and how those of OpenMP's begin, before the rank.
OF_OTHER_THREAD, _OF_RANK = "other thread", "thread "
_THREADS_VARIABLES = "its thread's variables"
_libc = ctypes.PyDLL(None)


class Change(NamedTuple):
    variable: str
    part: str
    offset: int  #: In that part.
    address: int
    old: bytes
    new: bytes


class Part(NamedTuple):
    """Memory besides the static data, as it was at the mark."""

    variable: str  #: The first that led to it.
    start: int
    data: bytes


class Memory:
    def __init__(self, file: elf.File, base: int, entry: int, *, is_module: bool) -> None:
        """`entry` is the loader's for the library."""
        self.base, self._file, self._is_module = base, file, is_module
        self._threads, self._new_thread = Threads(entry), _new_threads_data(file, base)
        # An extension module also counts references and caches objects, so only names count there.
        cuts = {start & -4: None if is_module else f"{start:#x}" for start, _, _ in file.sections}
        for _, start, size in file.variables:
            cuts[start + size + 3 & -4] = None if is_module else f"{start + size:#x}"
        self._sizes: dict[str, tuple[int, int]] = {}
        for name, start, size in sorted(file.variables, key=lambda each: each[2]):
            if not (is_module and _BOOKKEEPING.match(name)):
                cuts[start & -4], self._sizes[name] = name, (base + start, size)
        self._cuts = sorted(cuts)
        self._names = [cuts[start] for start in self._cuts]
        named = (span for name, *span in file.thread_variables if not _BOOKKEEPING.match(name))
        self._thread_spans = [slice(start, start + size) for start, size in named]
        self.mark()

    def mark(self) -> None:
        """Compare with the present state from now on."""
        self._fresh = dict(self._spans())
        self.blocks: dict[str, Part] = {}  #: Those that were there, by a name that any process has.
        self._thread = b""
        if self._new_thread:
            self._thread = ctypes.string_at(self._threads.own(), len(self._new_thread))
        seen: set[int] = set()
        with Heap() as blocks:
            for root in self._static_changes({}, blocks):
                found = blocks.reachable(root.address, root.new, seen)
                for index, (start, data) in enumerate(found):
                    _blocks.adopt(start, len(data))
                    self.blocks[f"{root.offset}.{index}"] = Part(root.variable, start, data)

    def start_of(self, part: str) -> int:
        """Return 0 if this process cannot have it."""
        if part == OF_THREAD:
            return self._threads.own()
        if part.startswith(_OF_RANK):
            return self._threads.of_rank(int(part.removeprefix(_OF_RANK)))
        return self.blocks[part].start if part in self.blocks else self.base * (part == STATIC)

    def extent_of(self, variable: str) -> tuple[int, int]:
        """Return the address and size of a variable that has a name."""
        return self._sizes.get(variable, (0, 0))

    def named(self, ending: str, address: int) -> list[str]:
        """Return the variable that holds an address, or else those whose names end so."""
        sizes = self._sizes.items()
        holding = [name for name, (start, size) in sizes if 0 <= address - start < size]
        return holding or [name for name in self._sizes if name.endswith(ending)]

    def of_threads(self) -> set[str]:
        """Return the variables in which threads have waited for each other."""
        found: set[str | None] = set()
        for place in memoryview(_blocks.meeting_places()).cast("Q"):
            if any(0 <= place - self.base - at < size for at, size, _ in self._file.sections):
                found.add(self._names[bisect_right(self._cuts, place - self.base) - 1])
            blocks = self.blocks.values()
            found.update(b.variable for b in blocks if 0 <= place - b.start < len(b.data))
        return set(filter(None, found))

    def changes(self, blocks: Heap) -> Iterator[Change]:
        """Yield those to all that was there at the mark, and still is."""
        yield from self._static_changes(self._fresh, blocks)
        for name, part in self.blocks.items():
            if is_there(part, blocks):
                yield from changes_in(name, part, blocks)
        if self._thread:
            yield from self._thread_changes(blocks)

    def reach(self) -> list[tuple[int, int]]:
        """Return the memory that its code can get at with no argument: its own, and each address
        that it keeps. Each span is a start and an end.
        """
        spans = [(self.base + at, self.base + at + size) for at, size, _ in self._file.sections]
        seen: set[int] = set()
        with Heap() as blocks:
            pieces = [(self.base + start, data) for start, data in self._spans()]
            if self._thread:
                starts = self._threads.own(), *self._threads.others(blocks).values()
                pieces += ((start, blocks.read(start, len(self._thread))) for start in starts)
            for start, data in pieces:  # The list grows as it is read.
                for word in heap.addresses_in(start, data):
                    spans.append((word, word + 1))
                    if (block := blocks.block_at(word)) and block.start not in seen:
                        seen.add(block.start)
                        spans.append((block.start, block.start + block.size))
                        pieces.append((block.start, blocks.read(block.start, block.size)))
        return spans

    def viewable(self, *, has_tables: bool) -> list[tuple[int, int]]:
        """Return the spans of its variables, and of the blocks that have their pages to themselves.

        An extension module `has_tables` among its initial data, which Python reads at any time.
        """
        sections = (each for each in self._file.sections if each[2] or not has_tables)
        spans = [(self.base + at, self.base + at + size) for at, size, _ in sections]
        with Heap() as blocks:
            if self._is_module:
                spans = [
                    (start, start + size)
                    for start, size in self._sizes.values()
                    if any(low <= start < high for low, high in spans)
                    and not blocks.is_object(start)
                ]
            for start, end in self.reach():
                is_own = not start % PAGE and blocks.block_at(start) == (start, end - start, False)
                if is_own and start + blocks.foreign_size(start) >= end + -end % PAGE:
                    spans.append((start, end))
        return spans

    def owned(self) -> list[tuple[int, int]]:
        """Return the spans of all its variables and blocks."""
        spans = [(self.base + at, self.base + at + size) for at, size, _ in self._file.sections]
        with Heap() as blocks:
            if self._is_module:
                sizes = (each for each in self._sizes.values() if not blocks.is_object(each[0]))
                spans = [(start, start + size) for start, size in sizes]
            found = {blocks.block_at(start) for start, _ in self.reach()}
        if self._thread:
            spans.append((self._threads.own(), self._threads.own() + len(self._thread)))
        return spans + [(block.start, block.start + block.size) for block in found if block]

    def _thread_changes(self, blocks: Heap) -> Iterator[Change]:
        spans = self._thread_spans if self._is_module else [slice(None)]
        for thread, start in {0: self._threads.own(), **self._threads.others(blocks)}.items():
            old = self._new_thread if thread else self._thread
            new = blocks.read(start, len(old)) or old
            if any(new[span] != old[span] for span in spans):
                rank = thread and self._threads.rank_of(thread)
                name = {0: OF_THREAD, None: OF_OTHER_THREAD}.get(rank, f"{_OF_RANK}{rank}")
                yield from changes_in(name, Part(_THREADS_VARIABLES, start, old), blocks)

    def _static_changes(self, fresh: dict[int, bytes], blocks: Heap) -> Iterator[Change]:
        for start, now in self._spans():
            if now == (before := fresh.get(start) or bytes(len(now))):
                continue
            first, end = max(0, bisect_right(self._cuts, start) - 1), start + len(now)
            last = bisect_right(self._cuts, end - 1)
            edges = [start, *self._cuts[first + 1 : last], end]
            for name, low, high in zip(self._names[first:last], edges, edges[1:], strict=False):
                old, new = before[low - start : high - start], now[low - start : high - start]
                if name and old != new and not (self._is_module and self._is_pythons(name, blocks)):
                    yield Change(name, STATIC, low, self.base + low, old, new)

    def _spans(self) -> Iterator[tuple[int, bytes]]:
        """Yield the data. A model may have gigabytes, of which untouched pages are all zeros."""
        for start, size, is_blank in self._file.sections:
            first, end = start - start % PAGE, start + size + 3 & -4
            touched = ctypes.create_string_buffer(b"\1" * len(range(first, end, PAGE)))
            if is_blank and size > SPAN:
                _libc.mincore(*map(ctypes.c_size_t, (self.base + first, end - first)), touched)
            pages, at = touched.raw, 0
            with contextlib.suppress(ValueError):
                while True:
                    span = first + pages.index(1, at) * PAGE // SPAN * SPAN
                    low, at = max(start & -4, span), (span + SPAN - first) // PAGE
                    yield low, ctypes.string_at(self.base + low, min(span + SPAN, end) - low)

    def _is_pythons(self, variable: str, blocks: Heap) -> bool:
        """Say whether a variable is a class, or an address that is none of the module's own."""
        address, size = self._sizes[variable]
        if size != 8:
            return size > 16 and ctypes.c_size_t.from_address(address + 8).value == id(type)
        word = ctypes.c_size_t.from_address(address).value
        if not heap.HIGH <= word < heap.HIGHEST or 0 <= word - self.base < self._cuts[-1]:
            return False
        return blocks.is_object(word) or not (blocks.block_at(word) or blocks.foreign_size(word))


def _new_threads_data(file: elf.File, base: int) -> bytes:
    data = b""
    for start, size, is_blank in file.thread_sections:
        data = data.ljust(start - file.thread_sections[0][0], b"\0")
        data += bytes(size) if is_blank else ctypes.string_at(base + start, size)
    return data


def is_there(part: Part, blocks: Heap) -> bool:
    return blocks.block_at(part.start) == (part.start, len(part.data), True)


def changes_in(name: str, part: Part, blocks: Heap) -> Iterator[Change]:
    for offset in range(0, len(part.data), SPAN):
        old = part.data[offset : offset + SPAN]
        if (new := blocks.read(part.start + offset, len(old)).ljust(len(old), b"\0")) != old:
            yield Change(part.variable, name, offset, part.start + offset, old, new)
