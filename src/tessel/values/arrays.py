"""How arrays travel: as a *geometry* over a *block* of bytes.

NumPy picks its loops, and so the order of a float sum, from an array's layout. So an array keeps
its axis order, the signs of its strides, its zero strides, its alignment, and a one-item gap
wherever it had any gap. Only the items travel; gaps are put back on arrival. Arrays that share
memory instead keep their exact strides over one common block.
"""

import contextlib
import functools
import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds

from tessel.values._contents import classes_of

#: Smaller blocks are written into the tree.
INLINE_BYTES = 1024
_MAX_EXACT_OVERLAP_TESTS = 12
_X87_BYTES, _PADDED = 10, "gG" if np.finfo(np.longdouble).nmant == 63 else ""

Block = bytes | np.ndarray  #: An array of them is flat, with one byte an item.
Strides = tuple[int, ...]
#: Shape, writable, offset and strides in the block (None: C order), and the same two with gaps.
Geometry = tuple[tuple[int, ...], bool, int, Strides | None, tuple[int, Strides] | None]


dtype_of = functools.cache(np.dtype)


def is_simple(value: Any) -> bool:
    """Return whether a value is an ordinary array, which its dtype's code and shape describe."""
    if type(value) is not np.ndarray:
        return False
    dtype = value.dtype
    return value.flags.carray and dtype.kind in "biufc" and dtype.isnative and not dtype.metadata


def without_junk(array: np.ndarray) -> np.ndarray:
    """Return a C-ordered array, or a copy with zeros in its items' unused bytes.

    Those hold whatever was in memory, which must not show in a fingerprint.
    """
    if array.dtype.char in _PADDED and array.dtype.isnative and _padding(array).any():
        _padding(array := array.copy())[...] = 0
    elif array.dtype.names and (gaps := _junk_in(array.dtype)):
        size = array.itemsize
        if array.reshape(-1).view(np.uint8).reshape(-1, size)[:, gaps].any():
            (array := array.copy()).reshape(-1).view(np.uint8).reshape(-1, size)[:, gaps] = 0
    return array


def pack(array: np.ndarray) -> tuple[Geometry, Block]:
    """Describe one array. The block is a view of it, if it has no gaps and is not small."""
    flags, shape = array.flags, array.shape
    if (flags.c_contiguous and flags.aligned) or not array.nbytes:
        return (shape, flags.writeable, 0, None, None), _flatten(without_junk(array))
    strides, size = array.strides, array.itemsize
    index = [slice(None, None, -1) if s < 0 else slice(None if s else 1) for s in strides]
    core = array[(*index, ...)].transpose(_slowest_first(strides))
    dense = _lay_out(shape, strides, size, gaps=False)
    spread = None
    if not (core.flags.c_contiguous and flags.aligned):
        offset, gapped = _lay_out(shape, strides, size, gaps=True)
        spread = (offset + (not flags.aligned), gapped)
    block = _flatten(without_junk(np.ascontiguousarray(core)))
    return (shape, flags.writeable, *dense, spread), block


def pack_together(arrays: Sequence[np.ndarray]) -> tuple[list[Geometry], Block]:
    """Describe arrays that share memory."""
    bounds = [byte_bounds(array) for array in arrays]
    low, high = min(start for start, _ in bounds), max(end for _, end in bounds)
    # Each item keeps its alignment.
    padding = low % max(array.dtype.alignment for array in arrays)
    geometries: list[Geometry] = [
        (a.shape, a.flags.writeable, a.ctypes.data - low + padding, a.strides, None) for a in arrays
    ]
    for array in arrays:
        if not padding and array.nbytes == high - low and array.flags.forc:
            return geometries, _flatten(array.ravel("K"))
    block = np.zeros(high - low + padding, np.uint8)
    for array, (shape, _, offset, strides, _) in zip(arrays, geometries, strict=True):
        np.ndarray(shape, array.dtype, block, offset, strides)[...] = array
    return geometries, _flatten(block)


def unpack(geometry: Geometry, dtype: np.dtype, block: Block) -> np.ndarray:
    """Return an array over `block`. A block of `bytes` must hold that one array in C order."""
    shape, writable, offset, strides, spread = geometry
    array = np.ndarray(shape, dtype, block, offset, strides)
    if spread is not None:
        packed, array = array, _allocate(shape, dtype, *spread)
        array[...] = packed
    elif type(block) is bytes:
        array = array.copy()
    if not writable:
        array.flags.writeable = False
    return array


def empty_like(shape: tuple[int, ...], dtype: np.dtype, strides: Strides) -> np.ndarray:
    """Return a new array with the layout that one of this shape and strides would arrive in."""
    if 0 in shape:
        return np.empty(shape, dtype)
    return _allocate(shape, dtype, *_lay_out(shape, strides, dtype.itemsize, gaps=True))


def gapped_layout(array: np.ndarray) -> tuple[int, Strides]:
    """Return the offset and strides that an array with gaps arrives with."""
    return _lay_out(array.shape, array.strides, array.itemsize, gaps=True)


def bases(objects: Sequence[Any]) -> list[np.ndarray]:
    """Return the arrays that any of these objects are views of. A new view refers to one."""
    found = []
    for item in objects if any(issubclass(cls, np.ndarray) for cls in classes_of(objects)) else ():
        while issubclass(type(item), np.ndarray) and isinstance(item := item.base, np.ndarray):
            found.append(item)
    return found


def unlock(array: np.ndarray) -> bool:
    """Make it writeable, as a task may have. If NumPy forbids that, no task has written it."""
    with contextlib.suppress(ValueError):
        if not array.flags.writeable:
            array.flags.writeable = True
    return array.flags.writeable


def take_ownership(array: np.ndarray) -> None:
    """Move an array that lies in a decoded block into memory of its own, as it has line by line."""
    block = array.base
    is_whole = type(block) is np.ndarray and (block.itemsize, block.size) == (1, array.nbytes)
    is_decoded = is_whole or not (block is None or isinstance(block, np.ndarray))
    if is_decoded and array.flags.carray:
        items = array.copy()
        array.__setstate__((1, (0,), array.dtype, False, b""))  # type: ignore[arg-type]
        array.resize(items.shape, refcheck=False)
        array[...] = items


def have_same_items(old: np.ndarray, new: np.ndarray) -> bool:
    plain = [np.ndarray.view(array, np.ndarray) for array in (old, new)]
    same_kind = (old.shape, old.dtype) == (new.shape, new.dtype)
    return same_kind and content_hash(plain[0]) == content_hash(plain[1])


def content_hash(array: np.ndarray) -> int:
    return xxhash.xxh3_64_intdigest(pack(array)[1])  # type: ignore[arg-type]


def overlapping(arrays: Sequence[Any]) -> list[list[int]]:
    """Return the sets of two or more positions whose arrays share memory. Others are ignored."""
    if all(getattr(array, "base", None) is None for array in arrays):
        return []
    spans = sorted(
        (*byte_bounds(array), position)
        for position, array in enumerate(arrays)
        if type(array) is np.ndarray and array.nbytes
    )
    runs: list[list[int]] = []
    reached = 0
    for start, end, position in spans:
        if start >= reached:
            runs.append([])
        runs[-1].append(position)
        reached = max(reached, end)
    sets = [part for run in runs if len(run) > 1 for part in _split_interleaved(run, arrays)]
    return sorted(sorted(part) for part in sets if len(part) > 1)


def _split_interleaved(run: list[int], arrays: Sequence[np.ndarray]) -> list[list[int]]:
    """Tell columns of one grid apart, so that the rest of the grid need not travel with them."""
    if len(run) > _MAX_EXACT_OVERLAP_TESTS:
        return [run]
    label = {position: position for position in run}
    for first, second in itertools.combinations(run, 2):
        if np.may_share_memory(arrays[first], arrays[second], max_work=10**5):  # type: ignore[arg-type]
            old, new = label[second], label[first]
            label = {position: new if mark == old else mark for position, mark in label.items()}
    return [[p for p in run if label[p] == mark] for mark in set(label.values())]


def _padding(array: np.ndarray) -> np.ndarray:
    return array.reshape(-1).view(np.uint8).reshape(-1, np.longdouble().itemsize)[:, _X87_BYTES:]


def _junk_in(dtype: np.dtype) -> list[int]:
    """Return the bytes of an item that only align. Gaps that the user laid out may hold data."""
    if dtype.subdtype:
        each = _junk_in(base := dtype.base)
        starts = range(0, dtype.itemsize, base.itemsize) if each else ()
        return [start + byte for start in starts for byte in each]
    if dtype.fields is None or dtype.hasobject:
        is_padded = dtype.char in _PADDED and dtype.isnative
        size = np.longdouble().itemsize
        return [at for at in range(dtype.itemsize * is_padded) if at % size >= _X87_BYTES]
    fields = [(name, *dtype.fields[name][:2]) for name in dtype.names or ()]
    layout = [field[:2] for field in fields]
    if dtype not in (np.dtype(layout), np.dtype(layout, align=True)):
        return []
    junk, ends = list[int](), [*(at for _, _, at in fields[1:]), dtype.itemsize]
    for (_, kind, at), end in zip(fields, ends, strict=False):
        junk += [*(at + byte for byte in _junk_in(kind)), *range(at + kind.itemsize, end)]
    return junk


def _flatten(array: np.ndarray) -> Block:
    if array.nbytes < INLINE_BYTES:
        return array.tobytes()
    return array.reshape(-1).view(np.uint8)


def _slowest_first(strides: Strides) -> list[int]:
    return sorted(range(len(strides)), key=lambda axis: -abs(strides[axis]))


def _lay_out(
    shape: tuple[int, ...], strides: Strides, size: int, *, gaps: bool
) -> tuple[int, Strides]:
    """Return the offset and strides of the smallest layout that is like the given one."""
    result = [size] * len(shape)
    offset, step, seamless = 0, size, size
    for axis in reversed(_slowest_first(strides)):
        stride, length = strides[axis], shape[axis]
        if length == 1:
            continue
        if stride == 0:
            result[axis] = 0
            continue
        if gaps and abs(stride) != seamless:
            step += size
        result[axis] = step if stride > 0 else -step
        offset += step * (length - 1) if stride < 0 else 0
        step, seamless = step * length, abs(stride) * length
    return offset, tuple(result)


def _allocate(shape: tuple[int, ...], dtype: np.dtype, offset: int, strides: Strides) -> np.ndarray:
    last = offset + sum(max(0, s) * (n - 1) for s, n in zip(strides, shape, strict=True))
    return np.ndarray(shape, dtype, np.zeros(last + dtype.itemsize, np.uint8), offset, strides)
