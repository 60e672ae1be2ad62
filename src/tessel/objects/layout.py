"""Where an array's items lie in memory, and how a worker rebuilds one from overlapping pieces."""

from typing import Any, NamedTuple

import numpy as np

_ALIGNMENT = 64


class Layout(NamedTuple):
    address: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: np.dtype[Any]

    def bounds(self) -> tuple[int, int]:
        """Return the lowest address, and the one after the highest."""
        low, high = self.address, self.address + self.dtype.itemsize
        for length, stride in zip(self.shape, self.strides, strict=True):
            if stride < 0:
                low += (length - 1) * stride
            else:
                high += (length - 1) * stride
        return low, high

    def relative_to(self, origin: int) -> tuple[Any, ...]:
        """Return the layout in a form that is the same on every run."""
        return self.address - origin, *self[1:]


def assemble(wanted: tuple[Any, ...], *pieces: Any) -> np.ndarray[Any, Any]:
    """Return the array laid out as `wanted`, after each piece has been written in turn.

    `pieces` alternates layouts and arrays. Addresses are relative to one origin.
    """
    target = Layout(*wanted)
    layouts = [Layout(*layout) for layout in pieces[::2]]
    if len(layouts) == 1 and _is_packed_like(pieces[1], layouts[0]):
        memory, offset = pieces[1].ravel("K"), target.address - layouts[0].address
        return np.ndarray(target.shape, target.dtype, memory.view(np.uint8), offset, target.strides)
    bounds = [layout.bounds() for layout in (target, *layouts)]
    low, high = min(start for start, _ in bounds), max(end for _, end in bounds)
    memory = np.empty(high - low + 2 * _ALIGNMENT, np.uint8)
    shift = (-memory.ctypes.data) % _ALIGNMENT + low % _ALIGNMENT - low

    def view(layout: Layout) -> np.ndarray[Any, Any]:
        return np.ndarray(
            layout.shape, layout.dtype, memory, layout.address + shift, layout.strides
        )

    for layout, array in zip(layouts, pieces[1::2], strict=True):
        overwrite(view(layout), array)
    return view(target)


def _is_packed_like(array: np.ndarray[Any, Any], layout: Layout) -> bool:
    return array.flags.forc and (array.shape, array.strides, array.dtype) == layout[1:]


def assign(part: np.ndarray[Any, Any], value: Any) -> None:
    """The task behind `array[index] = future`."""
    part[... if part.ndim else ()] = value


def overwrite(part: np.ndarray[Any, Any], array: np.ndarray[Any, Any]) -> None:
    if (array.shape, array.dtype) != (part.shape, part.dtype):
        raise ValueError(
            f"a task changed an array of shape {part.shape} and type {part.dtype} to"
            f" {array.shape} and {array.dtype} in place, while parts of it were in use;"
            " have the task return a new array"
        )
    part[...] = array
