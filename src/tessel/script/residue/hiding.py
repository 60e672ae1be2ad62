"""Variables' memory, in the form in which `_tripwire.c` hides it."""

import ctypes
from array import array
from itertools import chain
from typing import NamedTuple

from tessel.ambient.heap import PAGE
from tessel.intercept.preload import loaded

#: It has the hooks of `write` and `fwrite` touch their data first.
is_in_use = ctypes.c_int.in_dll(loaded(), "tessel_hides_memory")


class Spans(NamedTuple):
    pages: bytes
    variables: bytes


def spans_of(variables: list[tuple[int, int]]) -> Spans:
    """Take the start and the end of each."""
    edges: list[int] = []
    for start, end in sorted(variables):
        if edges and start & -PAGE <= edges[-1]:
            edges[-1] = max(edges[-1], end + -end % PAGE)
        else:
            edges += start & -PAGE, end + -end % PAGE
    return Spans(array("Q", edges).tobytes(), array("Q", chain(*variables)).tobytes())
