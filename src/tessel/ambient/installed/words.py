"""Single words of a compiled library's memory."""

import bisect
import ctypes
import itertools
from array import array
from typing import NamedTuple

from tessel.ambient.installed import _survey, surveys

#: Those of a heap or a library, on x86-64 and aarch64.
_ADDRESSES = range(2**44, 2**48)


class Word(NamedTuple):
    address: int
    span: surveys.Span
    old: int
    new: int


def changed(spans: bytes, before: bytes) -> list[Word]:
    """Return those that differ from a copy of these spans."""
    after, each = _survey.copy(spans), surveys.unpack(spans)
    starts, found = [0, *itertools.accumulate(size for _, size in each)], []
    old, new = (memoryview(copy).cast("Q") for copy in (before, after))
    for index in array("Q", _survey.differences(before, after)):
        span = each[at := bisect.bisect(starts, index) - 1]
        found.append(Word(span[0] + 8 * (index - starts[at]), span, old[index], new[index]))
    return found


def may_be_address(word: int) -> bool:
    return word in _ADDRESSES and word % 8 == 0


def at(address: int) -> ctypes.c_uint64:
    return ctypes.c_uint64.from_address(address)
