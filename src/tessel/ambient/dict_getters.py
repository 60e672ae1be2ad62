"""Hearing of code that takes an object's dict by the C API or `gc`; see `values.properties`."""

import ctypes
import functools
import os
from pathlib import Path

from tessel.ambient import loader
from tessel.intercept import looked_up
from tessel.values import _openings


@functools.cache
def watch() -> None:
    slots, pairs = _openings.redirections(os.fsencode(Path(_openings.__file__).parents[1]) + b"/")
    rows = map(str.split, Path("/proc/self/maps").read_text(errors="replace").splitlines())
    code = [range(*(int(end, 16) for end in row[0].split("-"))) for row in rows if "x" in row[1]]
    for slot, word in slots:  # Some linkers put symbols on the same pages as code.
        loader.redirect(slot, word, is_in_code=any(slot in each for each in code))
    hooks = dict(pairs)
    for pointer in map(ctypes.c_size_t.from_address, looked_up.pointers()):
        if pointer.value in hooks:
            pointer.value = hooks[pointer.value]
    _openings.watch_collector()
