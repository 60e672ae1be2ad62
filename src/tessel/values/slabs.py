"""Replaying logs on a part of an accumulator, with the bits that the whole would have got there.

A part is a run of a plain array's items: some of its rows, or a *slab*. `usercode.declared.updates`
has made sure that each log touches only those rows, or else updates each item by itself.

Even so, NumPy may give an item other bits in the tail of a loop than in its vectorised body. So
slabs end where no loop has a tail, and an update is cut only if it has passed a test in this
process. Any other is made on an array of the full shape, of which only the slab is real. So is any
on a slab shorter than `GRAIN`, since NumPy has other loops again for a few items.
"""

import functools
import itertools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.values import arrays, codec, hooks, recorder
from tessel.values.errors import misuse
from tessel.values.recorder import Log
from tessel.values.sheaves import Sheaf

GRAIN = 8192  #: Slabs start at multiples of this many items, which is the size of NumPy's buffers.
NUMBERS = bool, int, float, complex
#: The names of those that `usercode.declared.updates` takes to update each item by itself.
UFUNCS = {"add", "subtract", "multiply", "divide", "maximum", "minimum", "fmax", "fmin"}
UFUNCS |= {"hypot", "logaddexp", "logical_and", "logical_or", "bitwise_and", "bitwise_or"}
_AWKWARD = 0.0, -0.0, np.nan, -np.nan, np.inf, -np.inf, 1.0, -1 / 3, 0.7, 3e4, 5.0

Update = Callable[[Any, Any], Any]


def split(whole: np.ndarray, *ends: int) -> list[np.ndarray]:
    return [part.copy() for part in np.split(whole.reshape(-1), ends)]


def join(whole: np.ndarray, *parts: np.ndarray) -> None:
    np.concatenate(parts, out=whole.reshape(-1))


def replay_each(whole: np.ndarray, *logs: Log) -> None:
    """Its name tells the master that the array is large, and that a sweep should suit the logs."""
    recorder.replay(whole, *logs)


def replay_rows(part: np.ndarray, shape: tuple[int, ...], start: int, *logs: Log) -> None:
    recorder.replay(_Rows(part, shape, start), *logs)


# Only jobs that began before 0.5 have slabs in their graph; see `Link.has_slabs`.
def replay_slab(part: np.ndarray, shape: tuple[int, ...], start: int, *logs: Log) -> None:
    slab = _Slab(part, shape, start)
    for number, log in enumerate(logs):
        try:
            with np.errstate(**recorder.USUAL_ERRORS):
                slab.replay(log, number)
        except Exception as error:
            vars(error)["tessel_log"] = number
            raise
        finally:
            hooks.before_update()


class _Rows:
    """Some rows, which take the indices that they have in the whole."""

    def __init__(self, part: np.ndarray, shape: tuple[int, ...], start: int) -> None:
        self._rows, self._count = part.reshape(-1, *shape[1:]), shape[0]
        self._first = start // self._rows[0].size

    def __getitem__(self, key: Any) -> Any:
        return self._rows[self._own(key)]

    def __setitem__(self, key: Any, value: Any) -> None:
        self._rows[self._own(key)] = value

    def _own(self, key: Any) -> tuple[Any, ...]:
        row, *rest = key if type(key) is tuple else (key,)
        row = int(row) % self._count - self._first
        if not 0 <= row < len(self._rows):
            raise _unforeseen()
        return row, *rest


class _Slab:
    def __init__(self, part: np.ndarray, shape: tuple[int, ...], start: int) -> None:
        self._part, self._shape, self._place = part, shape, slice(start, start + len(part))

    def replay(self, log: Log, number: int) -> None:
        handles = {0}  # Those that stand for the accumulator. `+=` may give something else.
        for handle, (name, operands, keywords) in enumerate(recorder.steps_of(log), 1):
            hooks.before_update(self._place.start, number, handle)
            if name == "seterr":
                np.seterr(**keywords)
            elif name not in ("refresh", "borrowed"):  # An array of numbers keeps no operand.
                if name == "call":
                    update = in_place(codec.decode(operands.pop(0)[2])[0])
                elif name.startswith("i"):
                    update = recorder.OPERATIONS[name]
                else:
                    raise _unforeseen()
                (_, target), operand = operands
                if target in handles and self._apply(update, operand, log):
                    handles.add(handle)

    def _apply(self, update: Update, operand: Any, log: Log) -> bool:
        """Return whether the update gives the accumulator back."""
        if type(operand) is tuple and isinstance(log, Sheaf) and type(block := operand[2]) is int:
            dtype, shape = codec.array_head(log.heads[block])
            if shape == self._shape and self._may_cut(update, dtype):
                start = log.sizes[block] - (math.prod(shape) - self._place.start) * dtype.itemsize
                data = log.read(block, start, start + len(self._part) * dtype.itemsize)
                update(self._part, np.require(np.frombuffer(data, dtype), requirements="A"))
                return True
        if type(operand) is tuple:
            operand = codec.decode(recorder.data_of(operand, log))[0]
        is_number = type(operand) in NUMBERS or isinstance(operand, np.number)
        if is_number and self._may_cut(update, operand.__class__):
            update(self._part, operand)
            return True
        before = self._part.copy()
        # No operation on a NaN sets a flag, so the rest of the array causes no warning.
        gives_back = self._pretend(update, operand, self._part, np.nan)
        if not (is_number or type(operand) is np.ndarray):  # Its own code has had the array.
            with np.errstate(all="ignore"):
                self._pretend(update, operand, before, 0)
            if not np.array_equal(before, self._part, equal_nan=True):
                raise _unforeseen()
        return gives_back

    def _may_cut(self, update: Update, other: np.dtype | type) -> bool:
        return len(self._part) >= GRAIN and may_cut(update, self._part.dtype, other)

    def _pretend(self, update: Update, operand: Any, part: np.ndarray, rest: float) -> bool:
        whole = np.full(self._shape, rest if part.dtype.kind in "fc" else rest != 0, part.dtype)
        (own := whole.reshape(-1)[self._place])[:] = part
        result = update(whole, operand)
        part[:] = own
        return result is whole


@functools.cache
def in_place(ufunc: np.ufunc) -> Update:
    return lambda target, operand: ufunc(target, operand, out=target)


@functools.cache
def may_cut(update: Update, dtype: np.dtype, other: np.dtype | type) -> bool:
    """Try an update whole and by slab, with an array of this dtype or a number of this class."""
    pairs = np.array(list(itertools.product(_AWKWARD, repeat=2))).T
    first, second = (np.resize(values, 2 * GRAIN + 101) for values in pairs)
    with np.errstate(all="ignore"):
        try:
            is_array = isinstance(other, np.dtype)
            operand = _sample(second, np.dtype(other))
            operands = [operand] if is_array else list(map(other, operand[: len(_AWKWARD)]))  # type: ignore[arg-type]
            for operand in operands:
                whole, cut = _sample(first, dtype), _sample(first, dtype)
                update(whole, operand)
                for place in slice(GRAIN), slice(GRAIN, None):
                    update(cut[place], operand[place] if is_array else operand)
                if arrays.without_junk(whole).tobytes() != arrays.without_junk(cut).tobytes():
                    return False
        except Exception:
            return False  # The real update then raises what the script would have seen.
    return True


def _sample(values: np.ndarray, dtype: np.dtype) -> np.ndarray:
    if dtype.kind not in "fc":
        return np.array(np.abs(np.nan_to_num(values)) % 100).astype(dtype)
    sample = values.astype(dtype)
    if dtype.kind == "c":
        sample.imag = np.roll(values, 14)
    return sample


def _unforeseen() -> Exception:
    return misuse(
        "the task's update of an Accumulate array involves other items than its code shows."
        " Declare it ReadWrite"
    )
