"""The environment variables that this process reads and sets, in order. See `variables.c`.

A process has two environments: `os.environ`, and the C library's, which its programs get. A *key*
is a letter for one of them and then a name. The letter alone stands for all of its names.
"""

import contextlib
import ctypes
import os
from collections.abc import Iterator

from tessel.intercept.preload import loaded

PYTHONS, COMPILED = "p", "c"
_MOST_TOUCHES, _TOUCH_BYTES = 8192, 256
#: By the letter of a touch: whether it sets, and in which environment.
_LETTERS = {
    "r": (False, COMPILED),
    "R": (False, PYTHONS),
    "w": (True, COMPILED),
    "W": (True, PYTHONS),
}


class _Log(ctypes.Structure):
    _fields_ = (
        ("is_on", ctypes.c_uint32),
        ("count", ctypes.c_uint32),
        ("changes", ctypes.c_uint32),  # Made to the C library's, ever.
        ("touches", ctypes.c_char * _TOUCH_BYTES * _MOST_TOUCHES),
    )


log = _Log.in_dll(loaded(), "tessel_variables")
_note = ctypes.PYFUNCTYPE(None, ctypes.c_int, ctypes.c_char_p)(("tessel_variables_note", loaded()))


def note(name: str, *, sets: bool) -> None:
    """Add a use of `os.environ`."""
    _note(ord("W" if sets else "R"), os.fsencode(name))


def note_listing() -> None:
    """Add a read of all that the C library has, even if the log is off by now."""
    was_on, log.is_on = log.is_on, True
    _note(ord("r"), b"")
    log.is_on = was_on


def take() -> list[tuple[bool, str]]:
    """Empty the log. Return whether each touch sets or reads, and its key."""
    count = log.count
    touches = [os.fsdecode(touch.value) for touch in log.touches[:count]]
    log.count = 0
    touches += _LETTERS if count > _MOST_TOUCHES else ()
    return [(_LETTERS[t[0]][0], _LETTERS[t[0]][1] + t[1:]) for t in touches if t]


@contextlib.contextmanager
def paused() -> Iterator[None]:
    was_on, log.is_on = log.is_on, False
    try:
        yield
    finally:
        log.is_on |= was_on
