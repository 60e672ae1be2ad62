"""Naming a view by where it lies in an array, so that another process can find it in its copy.

A copy keeps its layout only if it has no gaps. Otherwise a view is carried over by its indices.
"""

import operator
import types
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import as_strided

from tessel.values.report import View, Window

Numbers = tuple[int, ...]
#: An address or offset, and a shape, strides and dtype.
Extent = tuple[int, Numbers, Numbers, str]
_OVERLAP_EFFORT: Any = 10**5
_ORIGIN = 2**40  # Any address will do, if no offset makes it null.


def phantom(extent: Extent) -> np.ndarray:
    """Return an array that only says where memory lies. It must never be read."""
    start, shape, strides, dtype = extent
    interface: dict[str, Any] = {"version": 3, "shape": shape, "strides": strides}
    interface |= {"data": (_ORIGIN + start, True), "typestr": f"|V{np.dtype(dtype).itemsize}"}
    return np.asarray(types.SimpleNamespace(__array_interface__=interface))


def may_overlap(first: np.ndarray, second: np.ndarray) -> bool:
    return bool(np.may_share_memory(first, second, _OVERLAP_EFFORT))


def window_of(view: Any, array: Any) -> View:
    """Say where `view` lies from the array's start. It may reach past either end."""
    if (view := _plain(view)) is None or (array := _plain(array)) is None:
        return ()
    offset = view.ctypes.data - array.ctypes.data
    return array.shape, array.strides, offset, view.shape, view.strides, view.dtype.str


def through(array: Any, window: Window) -> np.ndarray | None:
    """Return the view of an array at a window that was taken from a copy of it, if there is one."""
    outer_shape, outer_strides, offset, shape, strides, dtype = window
    if (array := _plain(array)) is None or array.shape != outer_shape:
        return None
    if array.flags.forc and array.strides == outer_strides and not array.dtype.hasobject:
        try:
            return np.ndarray(shape, dtype, array.ravel("K").view(np.uint8), offset, strides)
        except (TypeError, ValueError):
            return None
    if np.dtype(dtype).itemsize == array.itemsize and (found := _by_index(window)) is not None:
        first, steps = found
        corner = array[(*(slice(at, at + 1) for at in first), ...)]
        return as_strided(corner, shape, [_dot(step, array.strides) for step in steps])
    return _item_by_item(array, window)


def _item_by_item(array: Any, window: Window) -> np.ndarray | None:
    """Do as `through` for a view that joins axes, or has a part of each item, such as a field."""
    outer_shape, outer_strides, offset, shape, strides, dtype = window
    counts = np.indices(shape, sparse=True)
    index, rest = _divide(np.asarray(offset + _dot(counts, strides)), outer_shape, outer_strides)
    places, size = np.asarray(_dot(index, array.strides) + rest), np.dtype(dtype).itemsize
    pairs = (np.moveaxis(places, axis, -1).flat[: min(n, 2)] for axis, n in enumerate(shape))
    steps = [int(pair[-1] - pair[0]) for pair in pairs]
    if (
        not all(0 <= np.min(at) <= np.max(at) < n for at, n in zip(index, outer_shape, strict=True))
        or not 0 <= np.min(rest) <= np.max(rest) <= array.itemsize - size
        or np.any(places != places.flat[0] + _dot(counts, steps))
    ):
        return None
    *first, byte = (np.ravel(each)[0] for each in (*index, rest))
    corner = array[(*(slice(at, at + 1) for at in first), ...)].reshape(1)
    if size != array.itemsize:
        if array.dtype.hasobject:
            return None
        corner = corner.view(np.uint8)[byte : byte + size].view(dtype)
    return as_strided(corner, shape, steps)


def within(outer: Window, inner: Window) -> View:
    """Return the window, in the array of `outer`, of a view that was taken from that window."""
    *array, offset, shape, strides, dtype = outer
    if (inner[0], inner[5]) != (shape, dtype) or (found := _by_index(inner)) is None:
        return ()
    first, steps = found
    inner_strides = tuple(_dot(step, strides) for step in steps)
    return *array, offset + _dot(first, strides), inner[3], inner_strides, dtype  # type: ignore[return-value]


def nested(outer: View, inner: View) -> View:
    """Do as `within`, for any two views."""
    if outer is None or inner is None:
        return inner if outer is None else outer
    if not (outer and inner):
        return ()
    if inner[:2] == outer[3:5]:
        return *outer[:2], outer[2] + inner[2], *inner[3:]
    is_alike = np.dtype(outer[5]).itemsize == np.dtype(inner[5]).itemsize
    return within((*outer[:5], inner[5]), inner) if is_alike else ()


def outer_extent(window: Window) -> Extent:
    """Return that of the array in which a window lies. It may have only a field of each item."""
    step = min(filter(None, map(abs, window[1])), default=0)
    return 0, window[0], window[1], f"|V{max(phantom(window[2:]).itemsize, step)}"


def _by_index(window: Window) -> tuple[Numbers, list[Numbers]] | None:
    """Return the index of a view's first item, and how that moves along each of the view's axes."""
    outer_shape, outer_strides, offset, shape, strides, _ = window
    places = [
        offset,
        *(offset + stride * (length > 1) for length, stride in zip(shape, strides, strict=True)),
    ]
    first, *others = [_index(place, outer_shape, outer_strides) for place in places]
    if first is None or None in others:
        return None
    steps = [tuple(map(operator.sub, other or (), first)) for other in others]
    for axis, length in enumerate(outer_shape):
        reach = [step[axis] * (count - 1) for step, count in zip(steps, shape, strict=True)]
        lowest, highest = sum(r for r in reach if r < 0), sum(r for r in reach if r > 0)
        if not 0 <= first[axis] + lowest <= first[axis] + highest < length:
            return None
    return first, steps


def _index(offset: int, shape: Numbers, strides: Numbers) -> Numbers | None:
    index, rest = _divide(offset, shape, strides)
    return None if rest else tuple(index)


def _divide(offset: Any, shape: Numbers, strides: Numbers) -> tuple[list[Any], Any]:
    """Return the index of the item at an offset, or at each of an array of them, and the rest."""
    index: list[Any] = [0] * len(shape)
    offset = offset - sum(s * (n - 1) for s, n in zip(strides, shape, strict=True) if s < 0)
    for axis in sorted(range(len(shape)), key=lambda axis: -abs(strides[axis])):
        if shape[axis] > 1 and strides[axis]:
            count, offset = divmod(offset, abs(strides[axis]))
            index[axis] = count if strides[axis] > 0 else shape[axis] - 1 - count
    return index, offset


def _dot(index: Any, strides: Any) -> Any:
    return sum(map(operator.mul, index, strides))


def _plain(array: Any) -> Any:
    """Return an array without its subclass, or None if no window can describe it."""
    if not issubclass(type(array), np.ndarray):
        return None
    plain = array if type(array) is np.ndarray else np.ndarray.view(array, np.ndarray)
    return plain if plain.dtype.kind in "biufcmMSUVO" and plain.nbytes else None
