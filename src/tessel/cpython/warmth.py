"""Whether a code object has ever run in this process. The interpreter counts that for itself."""

import ctypes
import functools
import sys
from collections.abc import Callable
from types import CodeType

_WARMUP_OFFSET = 52  # Of `co_warmup`, which later versions have in each instruction's cache.


def has_run(code: CodeType) -> Callable[[], bool]:
    """Return a test."""
    return functools.partial(_differs, code, _counters(code.replace()))


def _differs(code: CodeType, fresh: bytes) -> bool:
    return _counters(code) != fresh


def _counters(code: CodeType) -> bytes:
    if sys.version_info < (3, 12):
        return ctypes.string_at(id(code) + _WARMUP_OFFSET, 2)
    return code._co_code_adaptive
