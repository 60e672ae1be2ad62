"""Logs that only update each item of an array by itself, as `total += x` does.

Such a log can be applied to one slab of the array at a time, and with none of the care that
`recorder.replay` takes over objects. Anything else, even a warning, raises `NotPlain`. The caller
then drops what it has made, and the ordinary replay gives NumPy's own result or error.
"""

import functools
import math
from collections.abc import Iterable
from typing import Any

import numpy as np

from tessel.values import codec, recorder, slabs
from tessel.values.recorder import Log
from tessel.values.sheaves import Sheaf

_OPERATORS = {
    name: operation
    for name, operation in recorder.OPERATIONS.items()
    if name.startswith("i") and name != "imatmul"
}
# An array of numbers keeps no operand, and settings matter only to an update that would warn.
_WITHOUT_EFFECT = "refresh", "borrowed", "settings"


class NotPlain(Exception):
    pass


class _Block:
    """A large operand, which stays in its log until a slab needs a part of it."""

    __slots__ = ("_log", "_number", "_start", "dtype", "shape")

    def __init__(self, log: Sheaf, number: int) -> None:
        self._log, self._number = log, number
        self.dtype, self.shape = codec.array_head(log.heads[number])
        self._start = log.sizes[number] - math.prod(self.shape) * self.dtype.itemsize

    def items(self, start: int, count: int) -> np.ndarray:
        at, size = self._start + start * self.dtype.itemsize, count * self.dtype.itemsize
        array = np.frombuffer(self._log.read(self._number, at, at + size), self.dtype)
        return array if array.flags.aligned else array.copy()


class Updates:
    """Those of a batch of logs, in order."""

    def __init__(self, logs: Iterable[Log]) -> None:
        self._updates: list[tuple[slabs.Update, Any]] = []
        self._errors: Any = {"all": "raise", "under": "ignore"}
        self._cuttable: tuple[np.dtype, tuple[int, ...]] | None = None
        for log in logs:
            self._add(log)

    def apply(self, slab: np.ndarray, start: int, shape: tuple[int, ...]) -> None:
        """Update the items from `start` on of an array of this shape, which `slab` holds flat."""
        is_whole = len(slab) == math.prod(shape)
        if not is_whole and self._cuttable != (slab.dtype, shape):
            self._require_cuttable(slab.dtype, shape)
        target = slab.reshape(shape) if is_whole else slab
        try:
            with np.errstate(**self._errors):
                for update, operand in self._updates:
                    if type(operand) is _Block and is_whole:
                        operand = operand.items(0, math.prod(operand.shape)).reshape(operand.shape)
                    elif type(operand) is _Block:
                        operand = operand.items(start, len(slab))
                    elif type(operand) is np.ndarray and not is_whole:
                        operand = operand.reshape(-1)[start : start + len(slab)]
                    update(target, operand)
        except (ArithmeticError, TypeError, ValueError) as error:
            raise NotPlain from error

    def _add(self, log: Log) -> None:
        handles = {0}  # Those that stand for the accumulator.
        for handle, (name, operands, keywords) in enumerate(recorder.all_steps(log), 1):
            if name in _OPERATORS:
                update: slabs.Update | None = _OPERATORS[name]
                target, operand = operands
            elif name == "call" and len(operands) == 3 and keywords.keys() == {"out"}:
                update, (_, target, operand) = _ufuncs().get(operands[0][-1]), operands
                if not _is_among(keywords["out"], handles):
                    raise NotPlain
            elif name == "seterr":
                self._errors["under"] = "ignore" if self._ignores_underflow(keywords) else "raise"
                continue
            elif name in _WITHOUT_EFFECT:
                continue
            else:
                raise NotPlain
            if update is None or not _is_among(target, handles):
                raise NotPlain
            self._updates.append((update, _operand(operand, log)))
            handles.add(handle)

    def _ignores_underflow(self, errors: dict[str, Any]) -> bool:
        return bool(errors["under"] == self._errors["under"] == "ignore")

    def _require_cuttable(self, dtype: np.dtype, shape: tuple[int, ...]) -> None:
        for update, operand in self._updates:
            is_number = type(operand) in slabs.NUMBERS
            other: Any = type(operand) if is_number else operand.dtype
            if not ((is_number or operand.shape == shape) and slabs.may_cut(update, dtype, other)):
                raise NotPlain
        self._cuttable = dtype, shape


def _is_among(operand: Any, handles: set[int]) -> bool:
    return type(operand) is tuple and operand[0] == recorder.HANDLE and operand[1] in handles


def _operand(operand: Any, log: Log) -> Any:
    """Only numbers and arrays are decoded, since any other object may run code."""
    if type(operand) in slabs.NUMBERS:
        return operand
    data = operand[2] if type(operand) is tuple and operand[0] != recorder.HANDLE else b""
    if type(data) is bytes and data[:1] == codec.ARRAY_FORM:
        return codec.decode_array(data)
    if type(data) is int and isinstance(log, Sheaf) and log.heads[data][:1] == codec.ARRAY_FORM:
        return _Block(log, data)
    raise NotPlain


@functools.cache
def _ufuncs() -> dict[bytes, slabs.Update]:
    """By their form in a log."""
    ufuncs = (getattr(np, name) for name in slabs.UFUNCS)
    return {b"".join(codec.encode([ufunc])): slabs.in_place(ufunc) for ufunc in ufuncs}
