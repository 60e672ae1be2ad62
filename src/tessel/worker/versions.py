"""The versions that a worker holds as objects.

An output that has one reader in the unit, and none outside it, is handed over as it is. Any other
is encoded, so that each reader can have it as it was. A decoded input is kept for later readers for
as long as every task leaves it unchanged and keeps no part of it.
"""

import bisect
import itertools
import marshal
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from tessel.protocol.work import LARGE_BYTES, Call
from tessel.values import arrays, codec, defaults, forms, literals, nodes, sheaves
from tessel.values.errors import CannotTravel, refuse
from tessel.values.marks import Apply
from tessel.values.snapshot import Mapped, Snapshot
from tessel.worker import rooting
from tessel.worker.storage import Inputs, Outputs

_MAX_KEPT = 64
_ATOM, _ARRAY = codec.ATOM_FORM[0], codec.ARRAY_FORM[0]


class Loaded:
    """A decoded version that tasks may only read."""

    __slots__ = (
        "group",
        "is_marked",
        "key",
        "mapped",
        "numbered",
        "objects",
        "snapshot",
        "tables",
        "unsettled",
        "version",
    )

    def __init__(
        self,
        version: int,
        key: Any,
        data: bytes | memoryview,
        stand_ins: codec.StandIns | None = None,
    ) -> None:
        self.version, self.key, self.is_marked = version, key, codec.is_shared(data)
        self.mapped = [Mapped(data)] if _is_mapped(data) else []  # type: ignore[arg-type]
        #: All that a task could keep a reference to. A view refers to its block.
        self.objects: list[Any]
        if data[0] == _ARRAY:
            self.group = self.objects = self.numbered = codec.load(data, (), stand_ins)[0]
        else:
            decoder = (
                codec.HealingDecoder(data, (), stand_ins) if stand_ins else codec.GroupDecoder(data)
            )
            self.group, self.numbered = decoder.group, decoder.objects
            self.objects = decoder.objects + decoder.wrappers + arrays.bases(decoder.objects)
        self.tables = defaults.among(self.numbered)
        self.unsettled = forms.strictly_unsettled(self.numbered)
        self.snapshot = Snapshot(self.group, {}, self.mapped, () if stand_ins else self.numbered)


class Simple(NamedTuple):
    """Many inputs that are each an atom or a modest array. They need no `Loaded` of their own."""

    groups: dict[int, list[Any]]  #: By position.
    #: For the arrays: the positions of those with one dtype and shape, and their checksums.
    alike: dict[tuple[np.dtype, tuple[int, ...]], dict[int, int]]

    def arrays(self) -> Iterator[tuple[int, np.ndarray]]:
        for position in itertools.chain.from_iterable(self.alike.values()):
            yield position, self.groups[position][0]

    def changed(self) -> Iterator[int]:
        """Yield the positions of the arrays that may not be as they were decoded."""
        groups, checksum = self.groups, codec.checksum
        for (dtype, shape), checksums in self.alike.items():
            for position, expected in checksums.items():
                array = groups[position][0]
                is_alike = array.dtype is dtype and array.shape == shape and array.flags.carray
                if not (is_alike and checksum(array.tobytes()) == expected):
                    yield position

    def without(self, positions: set[int]) -> "Simple":
        alike = {
            form: {at: known for at, known in checksums.items() if at not in positions}
            for form, checksums in self.alike.items()
        }
        return Simple(self.groups, alike)


class Versions:
    def __init__(self) -> None:
        self._kept: dict[Any, Any] = {}  # By identity, oldest use first.
        self._kept_before: dict[Any, Any] = {}  # By the last unit, and not yet used by this one.
        self._unit = 0  # A version that is made again may differ, so its key includes this.
        self._live: dict[int, list[Any]] = {}
        self._local: dict[int, bytes] = {}
        #: The versions, handed on or taken, that say that they share something.
        self.marked: set[int] = set()
        self.marks: dict[int, dict[int, literals.Constant]] = {}  #: Of those that are handed on.
        self._readers: Counter[int] = Counter()
        # The last many inputs that were all atoms. Each member of an ensemble may read them.
        self._atoms: tuple[object, Simple] = None, Simple({}, {})

    def begin(
        self, calls: list[Call], unstored: set[int], inputs: Inputs, outputs: Outputs
    ) -> None:
        self.unstored, self._inputs, self._outputs = unstored, inputs, outputs
        self._kept_before, self._kept = self._kept, {}
        self._live, self._local = {}, {}
        self._unit, self._calls = self._unit + 1, calls
        self.marked.clear()
        self.marks.clear()
        later = itertools.islice(calls, 1, None)
        self._readers = Counter(itertools.chain.from_iterable(call.inputs for call in later))

    def take(self, version: int) -> tuple[list[Any], list[Any] | None]:
        """Return a version's group for the task to change, and its objects if it was decoded."""
        if version in self._live:
            return self._live.pop(version), None
        if type(loaded := self.claim(self._key(version))) is Loaded:
            found, is_marked = (loaded.group, loaded.numbered), loaded.is_marked
        else:
            data = self.read(version)
            found, is_marked = codec.load(data), codec.is_shared(data)
        if is_marked:
            self.marked.add(version)
        return found

    def borrow(self, version: int) -> list[Any] | Loaded:
        """Return a version for the task to read: as a bare group if no change could be noticed."""
        if version in self._live:
            return self._live.pop(version)
        key = self._key(version)
        if (loaded := self.claim(key)) is not None:
            return loaded  # type: ignore[no-any-return]
        if version not in self._local and (sheaf := self._inputs.sheaf(version)):
            return [sheaf]
        data = self.read(version)
        if data[:1] == sheaves.FORM:
            view = memoryview(data)
            return [sheaves.StoredSheaf(view, lambda at, size: view[at:][:size], AssertionError())]
        return [marshal.loads(data[1:])] if data[0] == _ATOM else Loaded(version, key, data)

    def borrow_simple(self, versions: Sequence[int], first: int) -> Simple:
        """Decode stored versions in bulk, until one is not simple. Positions start at `first`."""
        inline = self._inputs.inline(versions)
        if (key := (first, inline)) == self._atoms[0]:
            return self._atoms[1]
        positions = dict(zip(versions, itertools.count(first)))
        groups, alike = simple = Simple({}, {})
        atoms: dict[int, bytes] = {}
        head, size = b"", -1  # Of the last array.
        stored = (v for v in positions if v > 0 and v not in self._live and v not in self._local)
        for version, data in self._inputs.read_modest(stored):
            if len(data) != size or not data.startswith(head):
                if data.startswith(codec.ATOM_FORM):
                    atoms[positions[version]] = data[1:]
                    continue
                if not data.startswith(codec.ARRAY_FORM):
                    break
                dtype, shape = form = codec.array_head(data)
                checksums, size = alike.setdefault(form, {}), len(data)
                head = data[: size - dtype.itemsize * math.prod(shape)]
            position, items = positions[version], data[len(head) :]
            groups[position] = [np.ndarray(shape, dtype, items).copy()]
            checksums[position] = codec.checksum(items)
        values = marshal.loads(nodes.marshalled_list(list(atoms.values())))
        groups.update(zip(atoms, ([value] for value in values), strict=True))
        if atoms and not alike and all(inline[at - first] for at in atoms):
            self._atoms = key, simple
        return simple

    def encode_live(self, version: int, group: list[Any]) -> None:
        """Have a version that was handed on to the running call decoded after all."""
        self._local[version] = b"".join(self._pieces(version, group))

    def _pieces(self, version: int, group: list[Any]) -> list[codec.Buffer]:
        maker = self._calls[bisect.bisect(self._calls, version, key=lambda c: c.ticket) - 1]
        origin = maker.fingerprint ^ (version - maker.ticket)
        if version in self.marked or version in self.marks:
            with literals.singling_out(self.marks.get(version, {})):
                encoding = codec.named_encoding(group, None, origin)
            return encoding.pieces(shared=version in self.marked)
        return codec.encode(group, origin=origin)

    def block(self, version: int) -> tuple[Any, Mapped | bytes]:
        """Return a blob of raw bytes for the task to read, and a key to `keep` it under."""
        key = "block", self._key(version)
        if (block := self.claim(key)) is None:
            data = self.read(version)
            block = Mapped(data) if _is_mapped(data) else bytes(data)  # type: ignore[arg-type]
        return key, block

    def read(self, version: int) -> bytes | memoryview:
        return self._local[version] if version in self._local else self._inputs.read(version)

    def claim(self, key: Any) -> Any:
        return self._kept.pop(key, None) or self._kept_before.pop(key, None)

    def keep(self, key: Any, loaded: Any) -> None:
        self._kept[key] = loaded
        if len(self._kept) > _MAX_KEPT:
            del self._kept[next(iter(self._kept))]

    def has_read(self, versions: list[int]) -> None:
        """Free what a call, other than the unit's first, was the last to read."""
        for version in versions:
            self.marks.pop(version, None)
            if version in self._local:
                self._readers[version] -= 1
                if not self._readers[version]:
                    self._kept.pop(self._key(version), None)
                    del self._local[version]

    @property
    def has_live(self) -> bool:
        return bool(self._live)

    def stays_live(self, version: int) -> bool:
        """Say whether `hand_on` would pass an output to a later call."""
        return version in self.unstored and self._readers.get(version) == 1

    def hand_on(self, version: int, group: list[Any]) -> bool:
        """Keep an output as it is, if nothing needs it encoded."""
        if version not in self.unstored:
            return False
        readers = self._readers.get(version, 0)
        if readers == 1:
            self._live[version] = group
            if rooting.in_value(group):
                self._outputs.rooted.append(version)
        return readers <= 1

    def add(self, version: int, pieces: list[codec.Buffer], *, store: bool = False) -> None:
        if rooting.in_pieces(pieces):
            self._outputs.rooted.append(version)
        if store or version not in self.unstored:
            self._outputs.add(version, pieces)
            self.unstored.discard(version)
        if version in self._readers:
            self._local[version] = b"".join(pieces)

    def end(self) -> None:
        """Store the unstored outputs that a call which did not run would read."""
        for version, group in self._live.items():
            try:
                pieces = self._pieces(version, group)
            except CannotTravel as error:  # The call that reads it will fail with this.
                pieces = codec.encode([Apply(refuse, str(error.within("another task's output")))])
            self._outputs.add(version, pieces)
        for version, data in self._local.items():
            self._kept.pop(self._key(version), None)
            if version in self.unstored:
                self._outputs.add(version, [data])
        self._live, self._local, self._kept_before = {}, {}, {}

    def _key(self, version: int) -> Any:
        return (
            (version, self._unit, None)
            if version in self._local
            else self._inputs.identity(version)
        )


def _is_mapped(data: bytes | memoryview) -> bool:
    return type(data) is memoryview and len(data) >= LARGE_BYTES
