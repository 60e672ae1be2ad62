"""The stored form of a version: a *group* of objects, encoded together.

One byte says which form follows. A group of one atom is that atom, marshalled. A group of one
simple array is its dtype and shape, and then its items. Any other is a marshalled tree and then its
large blocks. Blocks are aligned, so that arrays can use them where they lie. A large log of updates
has a form of its own; see `sheaves`.
"""

import marshal
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import xxhash

from tessel.values import _marshal, arrays, hooks, immutables, literals, nodes, originals, sheaves
from tessel.values._walker import is_flat
from tessel.values.catalog import catalog
from tessel.values.decoder import Decoder, overwrite
from tessel.values.encoder import ContentEncoder, Encoder, Refer
from tessel.values.errors import CannotTravel
from tessel.values.nodes import ATOMS

Buffer = bytes | bytearray | memoryview

ATOM_FORM, _TREE_FORM, _SHARED_TREE_FORM, ARRAY_FORM = b"\x01", b"\x02", b"\x03", b"\x04"
#: The tag of the array in a bare group; see `tessel.worker.sharing`.
WHOLE = -1
#: By tag, a function from a decoded object to the one that is to take its place.
StandIns = dict[int, Callable[[Any], Any]]
_TREE_FORMS = _TREE_FORM + _SHARED_TREE_FORM
_CONSTANT_TAGS = nodes.ATOM_TUPLE, nodes.SCALAR
_ALIGNMENT = 64
_NOTES = 5  # A position in a tree form; see `literals.PASSED`.
#: Smaller blocks are copied out, so that a small array does not keep a mapping alive.
_JOINED_BYTES = 256  # Constants longer than this are not worth a copy into one list.
_MAPPED_BYTES = 64 * 1024
checksum: Callable[[Any], int] = xxhash.xxh3_64_intdigest
_form, _after_form = operator.itemgetter(0), operator.itemgetter(slice(1, None))
TOO_DEEP = "it is nested too deeply, or is made from itself"


class Encoding:
    """A group's tree and blocks. The blocks are views of the arrays, and not yet copies."""

    __slots__ = ("buffers", "encoder", "tree")

    def __init__(
        self,
        group: Sequence[Any],
        refer: Refer | None = None,
        *,
        views: bool = True,
        encoder: Encoder | None = None,
    ) -> None:
        """Without `views`, arrays that share memory come apart. An `encoder` has its own refer."""
        self.encoder = encoder = encoder or Encoder(refer)
        self.buffers: list[np.ndarray] = []
        try:
            members = encoder.each(group, lambda _: "")
            table, blocks = encoder.tabulate(None if views else 0) if encoder.arrays else ([], [])
            for index, block in enumerate(blocks):
                if type(block) is not bytes:
                    blocks[index] = len(self.buffers)
                    self.buffers.append(block)
            numbers = [encoder.numbers.get(id(member)) for member in group]
            parts = members, numbers, table, blocks, list(map(len, self.buffers))
            passed = literals.singled_out.get(literals.PASSED)
            self.tree = dumps(parts + passed.clues if passed else parts)
        except RecursionError:
            raise CannotTravel(TOO_DEEP) from None

    def pieces(self, *, shared: bool = False) -> list[Buffer]:
        pieces: list[Buffer] = [(_SHARED_TREE_FORM if shared else _TREE_FORM) + self.tree]
        size = len(pieces[0])
        for buffer in self.buffers:
            pieces += bytes(-size % _ALIGNMENT), buffer.data
            size = len(buffer)
        return pieces


def _last_blocks(view: memoryview, sizes: list[int]) -> list[memoryview]:
    blocks: list[memoryview] = []
    end = len(view)
    for size in reversed(sizes):
        end -= (-size % _ALIGNMENT) if blocks else 0
        blocks.append(view[end - size : end])
        end -= size
    return blocks[::-1]


class GroupDecoder(Decoder):
    __slots__ = ("_buffers", "group")

    def __init__(self, data: Buffer, into: Sequence[Any] = ()) -> None:
        if data[0] not in _TREE_FORMS:
            raise ValueError(f"unknown value format {data[0]}; is this another version of Tessel?")
        # Copying a short value is quicker than making a view of it.
        rest = data[1:] if len(data) < arrays.INLINE_BYTES else memoryview(data)[1:]
        members, numbers, table, blocks, sizes, *notes = marshal.loads(rest)
        Decoder.__init__(self, table, blocks)
        self._buffers = _last_blocks(memoryview(data), sizes) if sizes else []
        if into:
            pairs = zip(numbers, into, strict=False)
            self.targets = {
                n: target for n, target in pairs if n is not None and target is not None
            }
            self._adopt_memory()
        self.group = self.each(originals.restored(members, *notes))

    def buffer(self, index: int) -> np.ndarray:
        view = self._buffers[index]
        block = np.frombuffer(view, np.uint8)
        return block.copy() if view.readonly or len(view) < _MAPPED_BYTES else block

    def _adopt_memory(self) -> None:
        """Let views that a task made of an array be views of the script's own array."""
        for number, index, geometry in self.table:
            if (target := self.targets.get(number)) is None:
                continue
            (shape, _, _, strides, _), block = geometry, self.blocks[index]
            source = self._buffers[block] if type(block) is int else block
            hooks.refill(target, (geometry, source))
            if (target.shape, target.strides) != (shape, strides):
                continue
            if target.flags.forc and target.flags.writeable and target.nbytes == len(source):
                memory = np.ndarray.view(target, np.ndarray).ravel("K").view(np.uint8)
                memory[:] = np.frombuffer(source, np.uint8)
                self.blocks[index] = memory


def stood_in(decoder: Decoder, stand_ins: StandIns, node: nodes.Node) -> Any:
    """Decode a node, and return what takes the place of its object."""
    number = len(objects := decoder.objects)
    value = Decoder.value(decoder, node)
    is_numbered = number < len(objects) and objects[number] is value
    is_numbered &= type(node) is not tuple or node[0] != nodes.CONSTANT  # See `originals`.
    if is_numbered and number in stand_ins and number not in decoder.targets:
        value = objects[number] = stand_ins[number](value)
    return value


class HealingDecoder(GroupDecoder):
    __slots__ = ("_stand_ins",)

    def __init__(self, data: Buffer, into: Sequence[Any], stand_ins: StandIns) -> None:
        self._stand_ins = stand_ins
        super().__init__(data, into)
        _replace_whole(self.group, self.objects, into, stand_ins)

    def value(self, node: nodes.Node) -> Any:
        return stood_in(self, self._stand_ins, node)


def _replace_whole(
    group: list[Any], objects: list[Any], into: Sequence[Any], stand_ins: StandIns | None
) -> None:
    if stand_ins and WHOLE in stand_ins and not (into and into[0] is not None):
        group[0] = objects[0] = stand_ins[WHOLE](group[0])


def dumps(tree: Any) -> bytes:
    try:
        return _marshal.dumps(tree)
    except ValueError:
        raise CannotTravel(f"{TOO_DEEP}, or holds a string of over 2 GB") from None


def encode_simple(group: Sequence[Any]) -> list[Buffer] | None:
    """Return the pieces of a group that needs no tree, or None."""
    if len(group) != 1:
        return None
    value = group[0]
    if type(value) in ATOMS:
        return [ATOM_FORM + dumps(value)] if is_flat((value,)) else None
    if not arrays.is_simple(value):
        return value.pieces() if type(value) is sheaves.Sheaf else None
    value = arrays.without_junk(value)
    head = ARRAY_FORM + dumps((value.dtype.char, value.shape))
    if value.nbytes < _MAPPED_BYTES:
        return [head + value.tobytes()]
    return [head + bytes(-len(head) % _ALIGNMENT), value.data.cast("B")]


def array_head(data: Buffer) -> tuple[np.dtype, tuple[int, ...]]:
    """Return the dtype and shape from the start of an array's form."""
    code, shape = marshal.loads(data[1 : sheaves.HEAD_BYTES])  # An audit hook gets a copy of this.
    return arrays.dtype_of(code), shape


def decode_array(data: Buffer) -> np.ndarray:
    dtype, shape = array_head(view := memoryview(data))
    array = np.ndarray(shape, dtype, view, len(view) - dtype.itemsize * math.prod(shape))
    return array.copy() if view.readonly or len(view) < _MAPPED_BYTES else array


def named_encoding(group: Sequence[Any], refer: Refer | None, origin: int | None) -> Encoding:
    """Encode a group. With an `origin`, its NaNs get names first; see `immutables`."""
    encoding = Encoding(group, refer)
    if origin is None or not encoding.encoder.unnamed:
        return encoding
    immutables.give(encoding.encoder.unnamed, origin)
    return Encoding(group, refer)


def encode(
    group: Sequence[Any], refer: Refer | None = None, *, origin: int | None = None
) -> list[Buffer]:
    """Return the pieces of a group's stored form. They may be views of its arrays."""
    if pieces := encode_simple(group):
        return pieces
    encoding = named_encoding(group, refer, origin)
    if not hooks.in_worker:
        for key in encoding.encoder.found:
            catalog.make_portable(key, supplied=True)
    return encoding.pieces()


def decode(data: Buffer, into: Sequence[Any] = ()) -> list[Any]:
    """Return a group. Members of `into` that are not None are filled in place, and returned.

    Large arrays use the memory of `data` if it is writable.
    """
    if data[0] == ATOM_FORM[0]:
        return originals.restored([marshal.loads(data[1:])])
    if data[0] != ARRAY_FORM[0]:
        return GroupDecoder(data, into).group
    array = decode_array(data)
    return [array if not into or into[0] is None else overwrite(into[0], array)]


def load(
    data: Buffer, into: Sequence[Any] = (), stand_ins: StandIns | None = None
) -> tuple[list[Any], list[Any]]:
    """Do as `decode`, and return the group's objects too, by number."""
    if data[0] in (ATOM_FORM[0], ARRAY_FORM[0]):
        group = decode(data, into)
        objects = [] if data[0] == ATOM_FORM[0] else group[:]
        _replace_whole(group, objects, into, stand_ins)
        return group, objects
    decoder = HealingDecoder(data, into, stand_ins) if stand_ins else GroupDecoder(data, into)
    return decoder.group, decoder.objects


def index_of(data: Buffer) -> tuple[list[int], dict[int, list[int]]]:
    """Return the numbers of a group's members, and of the arrays with which each shares a block."""
    if data[0] not in _TREE_FORMS:
        return [], {}
    _, numbers, table, *_ = marshal.loads(memoryview(data)[1:])
    blocks: dict[int, list[int]] = {}
    for number, index, _ in table:
        blocks.setdefault(index, []).append(number)
    return numbers, {number: each for each in blocks.values() if len(each) > 1 for number in each}


def is_bare(group: Sequence[Any]) -> bool:
    """Return whether a group is one array, with no objects in it."""
    return len(group) == 1 and type(group[0]) is np.ndarray and not group[0].dtype.hasobject


def decode_constants(groups: list[Any], versions: Sequence[int] = ()) -> list[Any] | None:
    """Return the member of each group, all at once, if each is a constant, and in `bytes`.

    A constant is an atom, a NumPy number, or a tuple of those. Nothing can be shared with one.
    """
    if set(map(type, groups)) != {bytes}:
        return None
    forms = bytes(map(_form, groups))
    if (
        (has_trees := bool(forms.strip(ATOM_FORM)))
        and (
            forms.strip(ATOM_FORM + _TREE_FORM)
            or max(map(len, groups)) >= arrays.INLINE_BYTES  # Blocks may follow a tree that long.
            or not _is_constant(marshal.loads(groups[forms.index(_TREE_FORM)][1:])[0][0])
        )
    ):
        return None
    if sum(map(len, groups)) > _JOINED_BYTES * len(groups):
        loaded: list[Any] = list(map(marshal.loads, map(_after_form, groups)))
    else:
        loaded = marshal.loads(nodes.marshalled_list(list(map(_after_form, groups))))
    if not has_trees:
        return originals.each_restored(loaded, versions)
    members = [item[0][0] if type(item) is tuple else item for item in loaded]
    has_notes = any(type(item) is tuple and item[_NOTES:] for item in loaded)
    if has_notes or not all(map(_is_constant, members)):
        return None
    return Decoder([], []).each(originals.each_restored(members, versions))


def decode_like_arrays(groups: list[Any]) -> list[Any] | None:
    """The same if each is one plain array, and all have one shape and type."""
    if set(map(type, groups)) != {bytes} or groups[0][0] != ARRAY_FORM[0]:
        return None
    (dtype, shape), size = array_head(groups[0]), len(groups[0])
    head = groups[0][: size - dtype.itemsize * math.prod(shape)]
    if not all(len(data) == size and data.startswith(head) for data in groups):
        return None
    return [np.ndarray(shape, dtype, data, len(head)).copy() for data in groups]


def _is_constant(node: nodes.Node) -> bool:
    if type(node) is not tuple:
        return type(node) in ATOMS
    tag = node[0]
    return (
        tag in _CONSTANT_TAGS
        or node in nodes.NANS
        or (tag == nodes.CONSTANT and node[1] == immutables.FIND)
        or (tag == nodes.TUPLE and all(map(_is_constant, node[1])))
    )


def is_shared(data: Buffer) -> bool:
    """Return whether this version was made with an object that something else holds too."""
    return data[0] == _SHARED_TREE_FORM[0]


def is_reference(data: bytes) -> bool:
    """Return whether a group of one can be decoded without running any of the user's methods."""
    if data[0] == ATOM_FORM[0]:
        return True
    node = marshal.loads(data[1:])[0][0]
    if type(node) is not tuple or node[1] == literals.ORIGINAL:
        return True
    return node[0] in (nodes.DEFINED, nodes.IMPORTED, nodes.ATOM_TUPLE)


def fingerprint(
    value: Any, refer: Refer | None = None, block_hash: Callable[[Any], int] = checksum
) -> int:
    """Return a hash of a value's contents that is the same in every process."""
    encoding = Encoding([value], views=False, encoder=ContentEncoder(refer))
    return checksum(dumps((encoding.tree, list(map(block_hash, encoding.buffers)))))
