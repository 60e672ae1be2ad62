"""Whether a code object has run in this process. The interpreter counts that for itself."""

import ctypes
import sys
from types import CodeType

_WARMUP_OFFSET = 52  # Of `co_warmup`, which later versions have in each instruction's cache.


def has_run(code: CodeType) -> bool:
    return _counters(code) != _counters(code.replace())


def cold(code: CodeType) -> CodeType:
    """Return a copy of which no part has run."""
    inner = (cold(each) if type(each) is CodeType else each for each in code.co_consts)
    return code.replace(co_consts=tuple(inner))


def _counters(code: CodeType) -> bytes:
    if sys.version_info < (3, 12):
        return ctypes.string_at(id(code) + _WARMUP_OFFSET, 2)
    return code._co_code_adaptive
