"""Compiled code of the user's modules, kept from one run to the next.

It lies under TESSEL_HOME, and never in `__pycache__`, where other programs would find rewritten
code. A module has one entry for each form, and a new text replaces it.
"""

import contextlib
import functools
import os
import sys
from collections.abc import Callable
from pathlib import Path
from types import CodeType

import xxhash

from tessel.launch.embedded import home
from tessel.paths.hooks import unwatched
from tessel.values import sets

_SHORT_TEXT = 2048  #: This much is compiled in a few milliseconds.
_HEADER = 16


def cached(file: str, text: str, form: str, make: Callable[[], CodeType]) -> CodeType:
    """Return what `make` gives, which must depend on nothing but these arguments."""
    if len(text) <= _SHORT_TEXT or not os.path.isabs(file):
        return make()
    with unwatched:
        which = file, form, sys.version, sys.flags.optimize
        entry = home() / "code" / xxhash.xxh3_128_hexdigest(ascii(which).encode())
        key = ascii((_rewriter(), which, text)).encode()
        with contextlib.suppress(OSError):
            data = entry.read_bytes()
            if data[:_HEADER] == xxhash.xxh3_128_digest(key + data[_HEADER:]):
                return sets.load_code(data[_HEADER:])
    code = make()
    # The checksum covers the contents, so a torn write, or two at once, only costs a compilation.
    with unwatched, contextlib.suppress(OSError, ValueError):
        data = sets.dump_code(code)
        entry.parent.mkdir(parents=True, exist_ok=True)
        entry.write_bytes(xxhash.xxh3_128_digest(key + data) + data)
    return code


@functools.cache
def _rewriter() -> int:
    """Stand for the version of the files that decide on hooks, in a working copy too."""
    root = Path(__file__).parents[2]
    folders = "usercode/gating", "script/gating", "script/lifting", "ambient"
    files = sorted(file for folder in folders for file in (root / folder).glob("*.py"))
    return xxhash.xxh3_128_intdigest(b"".join(map(Path.read_bytes, files)))
