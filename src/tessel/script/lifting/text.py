"""Lifting f-strings and assertions, which the interpreter cannot leave pending by itself.

A pending value in an f-string is formatted as a token, and the finished text is then searched for
tokens. An assertion on a pending value seems to fail, and is then passed to a task instead.
"""

import itertools
import re
import threading
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.script.forwarding import WAIT
from tessel.script.gating._hooks import tokens
from tessel.script.lifting import operations

if TYPE_CHECKING:
    from tessel.script.lifting.lifter import Lifter

_TOKEN = re.compile("(\0tessel [0-9]+\0)")
_MAX_TOKENS = 1024  # An exception in the middle of an f-string leaves its tokens behind.
_numbers = itertools.count()


class _Piece:
    """Stands for a pending value in an f-string."""

    def __init__(self, value: Any) -> None:
        self._value = value

    def __format__(self, spec: str) -> str:
        return self._token("", spec)

    def __repr__(self) -> str:
        return self._token("r", "")

    def __str__(self) -> str:
        return self._token("s", "")

    def _token(self, conversion: str, spec: str) -> str:
        if len(tokens) > _MAX_TOKENS:
            del tokens[next(iter(tokens))]
        token = f"\0tessel {next(_numbers)}\0"
        tokens[token] = self._value, conversion, spec
        return token


class Text:
    def __init__(self, lifter: "Lifter") -> None:
        self._lifter, self._asserting = lifter, threading.local()

    def piece(self, item: Any) -> Any:
        """Return what to format in an f-string."""
        return _Piece(item) if self._lifter.are_fit((item,)) else item

    def join(self, text: str, frame: FrameType) -> Any:
        """Return an f-string's text with its tokens filled in, or a future for that."""
        parts, lifter = _TOKEN.split(text), self._lifter
        if len(parts) == 1:
            return text
        pieces = tuple(tokens.pop(part, part) for part in parts if part)
        result = lifter.submit(operations.join, frame, pieces) if lifter.are_fit(pieces) else WAIT
        return operations.join(*pieces) if result is WAIT else result

    def set_aside(self, test: Any, expected: bool) -> Any:
        """Keep a pending test for `check_later`, and return what leads its assertion to that."""
        if not self._lifter.are_fit((test,)):
            return test
        self._asserting.test = test, expected
        return not expected

    def has_set_aside(self) -> bool:
        return "test" in vars(self._asserting)

    def check_later(self, message: Any, frame: FrameType) -> bool:
        test, expected = vars(self._asserting).pop("test")
        args, lifter = (test, expected, message), self._lifter
        done = lifter.submit(operations.check, frame, args) if lifter.are_fit(args) else WAIT
        return done is not WAIT or bool(test) is expected
