"""Naming the NaNs of an output that is handed on, and so is not encoded; see `values.immutables`.

Otherwise the first call to store a NaN names it. That is as right, but the stored bytes then depend
on where units end, so that a lost result cannot be made again.
"""

import contextlib
import time
from typing import Any

from tessel.values import codec, immutables
from tessel.values._walker import is_flat
from tessel.values.encoder import Encoder
from tessel.values.errors import CannotTravel
from tessel.values.outlines import Allowance

_SEARCHING_SHARE = 0.02  # Searching a growing list at each link of a chain takes quadratic time.


class HandedNans:
    def __init__(self) -> None:
        self._allowance = Allowance(_SEARCHING_SHARE)

    def name(self, group: list[Any], origin: int) -> None:
        if is_flat(group) or codec.is_bare(group) or not self._allowance.is_left():
            return
        began, encoder = time.perf_counter(), Encoder(None)
        with contextlib.suppress(CannotTravel, RecursionError):  # Storing it would say so.
            encoder.each(group)
            immutables.give(encoder.unnamed, origin)
        self._allowance.spend(began)
