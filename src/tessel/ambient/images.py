"""The changes to a compiled library's memory, in a form that another process can take on.

Nothing says which words are pointers. One counts that leads into a block of the library's own, or
into any loaded library, and travels as a name for that with an offset. A word that leads to other
live memory cannot travel. An ordinary number is almost never such an address.
"""

import ctypes
import functools
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from xxhash import xxh3_64_intdigest as hash64

from tessel.ambient import _blocks, heap, loader
from tessel.ambient.heap import Heap
from tessel.ambient.memory import OF_OTHER_THREAD, Change, Memory, Part, changes_in
from tessel.values import pieces
from tessel.values.residue import NOWHERE, Piece, Pieces, Value

_SIZE = -1  # In place of an offset, for the piece that says how large a new block is.
_LIBRARY = "/"  # Before its name, as a target.
_MOST_BLOCKS, _SMALL_BYTES = 2**15, 1024
_FEW_WORDS = 256  # To ask about each takes less time than to read all mappings.
Target = tuple[str, int]


class Reader:
    """One look at one library. `claimed` has the new blocks that others have led to."""

    def __init__(self, memory: Memory, blocks: Heap, claimed: set[int]) -> None:
        self._memory, self._heap, self._claimed = memory, blocks, claimed
        self._names = {part.start: name for name, part in memory.blocks.items()}
        self._new: dict[int, str] = {}
        self._pieces: defaultdict[str, Pieces] = defaultdict(dict)
        self.changes = list(memory.changes(blocks))  #: To what was there at the mark.
        self._unread = self.changes[:]
        self.has_pointers = False

    def values(self) -> dict[str, Value]:
        for change in self._unread:  # The list grows as it is read.
            self._pieces[change.variable][change.part, change.offset] = self._piece(change)
        return {variable: Value.of(found) for variable, found in self._pieces.items()}

    @functools.cached_property
    def _edges(self) -> np.ndarray:
        """Where the process's memory starts and ends, by turns."""
        with open("/proc/self/maps", "rb") as file:
            spans = (line.partition(b" ")[0].split(b"-") for line in file)
            return np.array([int(edge, 16) for span in spans for edge in span], np.uint64)

    def _piece(self, change: Change) -> Piece:
        spare = bytes(-len(change.new) % 4)
        cells = np.frombuffer(change.new + spare, np.uint32).copy()
        changed = cells != np.frombuffer(change.old + spare, np.uint32)
        words, first = _words_of(cells, change.address)
        near = np.flatnonzero((words >= heap.LOWEST) & (words < heap.HIGHEST))
        near = near[changed[first + 2 * near] | changed[first + 2 * near + 1]]
        if len(near) > _FEW_WORDS:
            near = near[self._edges.searchsorted(words[near], "right") % 2 == 1]
        links, targets = {}, dict[int, Target | None]()
        for at, word in zip(near.tolist(), words[near].tolist(), strict=True):
            if word not in targets:
                targets[word] = self._target(word, change, at)
            if target := targets[word]:
                words[at] = token = hash64(repr(target).encode()) | 2**63
                links[token], changed[first + 2 * at : first + 2 * at + 2] = target, True
        if change.part == OF_OTHER_THREAD:
            links[hash64(change.part.encode())] = NOWHERE, 0
        self.has_pointers |= bool(links)
        return pieces.pack(cells, changed, dict(sorted(links.items())))

    def _target(self, word: int, holder: Change, index: int) -> Target | None:
        block = self._heap.block_at(word)
        if word < heap.HIGH and not (block and _is_likely_inside(word, block)):
            is_address = not word % 8 and (block or self._heap.foreign_size(word))
            return (NOWHERE, 0) if is_address else None
        if block is None:
            if not heap.is_mapped(word):
                return None
            name, base = loader.library_at(word)
            return (_LIBRARY + name, word - base) if name else (NOWHERE, 0)
        if block.is_adopted:
            name = self._names.get(block.start, NOWHERE)
        else:
            name = self._new.get(block.start) or self._claim(block, holder, index)
        return name, word - block.start if name else 0

    def _claim(self, block: heap.Block, holder: Change, index: int) -> str:
        """Name a new block by the way to it, which is the same in any process."""
        if block.start in self._claimed or len(self._new) >= _MOST_BLOCKS:
            return NOWHERE
        self._claimed.add(block.start)
        way = f"{holder.part} {holder.offset} {index}"
        name = self._new[block.start] = f"{hash64(way.encode()):x}"
        self._pieces[holder.variable][name, _SIZE] = Piece(b"%d" % block.size)
        part = Part(holder.variable, block.start, bytes(block.size))
        self._unread += changes_in(name, part, self._heap)
        return name


class Writer:
    """Gives a library one state after another, each in place of the last."""

    def __init__(self, memory: Memory) -> None:
        self._memory = memory
        self._blocks: dict[str, heap.Block] = {}  # They are used again, for the sake of views.
        #: By variable: addresses in older memory that the last state changed, and what was there.
        self.displaced: defaultdict[str, list[tuple[int, bytes]]] = defaultdict(list)

    def write(self, values: dict[str, Value]) -> bool:
        """Return False, with nothing changed, if this process lacks what a pointer leads to."""
        found = {key: piece for v in values.values() for key, piece in (v.pieces or {}).items()}
        found = {key: piece for key, piece in found.items() if key[0] != OF_OTHER_THREAD}
        sizes = {part: int(piece.data) for (part, at), piece in found.items() if at == _SIZE}
        starts = {NOWHERE: 0} | {_LIBRARY + name: base for name, base in loader.bases().items()}
        named = {part for part, _ in found}.union(
            target for piece in found.values() for target, _ in piece.links.values()
        )
        older = {p: self._memory.start_of(p) for p in named - starts.keys() - sizes.keys()}
        if not all(older.values()):
            return False
        while self.displaced:
            for address, old in self.displaced.popitem()[1]:
                ctypes.memmove(address, old, len(old))
        starts |= older | dict(self._allocate(sizes))
        for variable, value in values.items():
            for (part, offset), piece in (value.pieces or {}).items():
                if offset != _SIZE and part != OF_OTHER_THREAD:
                    old = _put(starts[part] + offset, piece, starts)
                    self.displaced[variable] += [(starts[part] + offset, old)] * (part in older)
        return True

    def _allocate(self, sizes: dict[str, int]) -> Iterator[tuple[str, int]]:
        with Heap() as blocks:
            for name, size in sizes.items():
                block = self._blocks.get(name)
                if block and block.size == size and blocks.block_at(block.start) == block:
                    ctypes.memset(block.start, 0, size)
                else:
                    block = self._blocks[name] = heap.Block(_blocks.allocate(size), size, False)
                yield name, block.start


def _is_likely_inside(word: int, block: heap.Block) -> bool:
    """Where Python is linked at a fixed address the heap is low, among ordinary numbers."""
    return block.size <= _SMALL_BYTES or word - block.start in (0, block.size)


def _put(address: int, piece: Piece, starts: dict[str, int]) -> bytes:
    """Write a piece, and return what was there. A pointer that cannot travel is left as it was."""
    positions, values = pieces.unpack(piece)
    old = ctypes.string_at(address, 4 * (int(positions[-1]) + 1))
    cells = np.frombuffer(old, np.uint32).copy()
    cells[positions] = values
    if piece.links:
        words, _ = _words_of(cells, address)
        olds, _ = _words_of(np.frombuffer(old, np.uint32), address)
        for at in np.flatnonzero(np.isin(words, np.array([*piece.links], np.uint64))).tolist():
            target, offset = piece.links[int(words[at])]
            words[at] = starts[target] + offset if target else olds[at]
    ctypes.memmove(address, cells.ctypes.data, cells.nbytes)
    return old


def _words_of(cells: np.ndarray, address: int) -> tuple[np.ndarray, int]:
    """Return the aligned words among the cells at an address, and the first one's position."""
    first = address % 8 // 4
    return cells[first : first + (len(cells) - first & -2)].view(np.uint64), first
