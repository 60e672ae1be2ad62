"""Blank arrays for `Write` arguments, and finding what a task left unwritten in them.

A blank is filled with a NaN that no arithmetic produces. Arithmetic on it hands the same NaN on, so
a task that adds to a blank is caught like one that skips part of it.
"""

import numpy as np

from tessel.values import arrays
from tessel.values.errors import TaskMisuse

_WORD = 0x7FFCD1E7  # A quiet NaN alone and, twice over, as a double.
_DOUBLE_WORD = _WORD << 32 | _WORD
_INTEGER_SLACK_BITS = 24  # An integer that was only added to keeps its high bits.

#: Blanks made since the executor last looked.
made: list[np.ndarray] = []


def make(shape: tuple[int, ...], dtype: np.dtype, strides: arrays.Strides) -> np.ndarray:
    array = arrays.empty_like(shape, dtype, strides)
    poison(array)
    made.append(array)
    return array


def poison(array: np.ndarray) -> None:
    for part in _parts(array):
        part[...] = _WORD if part.itemsize == 4 else _DOUBLE_WORD


def unwritten_in(array: np.ndarray) -> np.ndarray:
    """Return which items of a blank still show its filling."""
    unwritten = np.zeros(array.shape, bool)
    for part in _parts(array):
        if array.dtype.kind in "iu":
            unwritten |= part >> _INTEGER_SLACK_BITS == _DOUBLE_WORD >> _INTEGER_SLACK_BITS
        else:  # Whatever the sign.
            pattern = np.array(_WORD if part.itemsize == 4 else _DOUBLE_WORD, part.dtype)
            unwritten |= part << 1 == pattern << 1
    return unwritten


def require_written(array: np.ndarray, name: str) -> None:
    """Raise TaskMisuse if any item of a blank still shows its filling."""
    if not array.size or (array.dtype.kind == "f" and not np.isnan(array.min())):
        return
    if count := np.count_nonzero(unwritten := unwritten_in(array)):
        first = tuple(map(int, np.unravel_index(unwritten.argmax(), array.shape)))
        raise TaskMisuse(
            f"{name} is declared Write, but the task left {count} of its {array.size} items"
            f" unwritten or used their old values (the first at {first}). Declare it ReadWrite"
        )


def _parts(array: np.ndarray) -> list[np.ndarray]:
    parts = [array.real, array.imag] if array.dtype.kind == "c" else [array]
    return [part.view(f"u{part.itemsize}") for part in parts]
