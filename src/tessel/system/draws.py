"""Hearing of the random tokens that a process draws, and finding them in names.

`uuid`, `secrets` and `tempfile` give other names in each run. A hash looks the same, and does not.
"""

import functools
import os
import posix
import random
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from typing import Any

_KEY = 8  # Characters. A name could have fewer of a token's by accident.
_MOST_BYTES = 64
_SET_IN_A_UUID = 12, 16  # The digits that have its version and variant.

listeners: list[Callable[[str], object]] = []


def _tell(token: str) -> str:
    for listener in listeners:
        listener(token)
    return token


class _Urandom:
    """Stands in for `os.urandom`. It is no function, which would bind as a method."""

    def __init__(self) -> None:
        functools.update_wrapper(self, posix.urandom)
        self.__module__ = "os"

    def __reduce__(self) -> str:
        return "urandom"

    def __call__(self, size: int, /) -> bytes:
        data, caller = posix.urandom(size), sys._getframe().f_back
        module = str(caller.f_globals.get("__name__")) if caller else ""
        is_own = module.startswith("tessel.") and module != __name__
        if _KEY // 2 <= len(data) <= _MOST_BYTES and not is_own:
            _tell(data.hex())
        return data


@functools.cache
def watch() -> None:
    names: Any = vars(tempfile)["_RandomNameSequence"]
    system: Any = random.SystemRandom
    next_name = names.__next__
    vars(os)["urandom"] = urandom = _Urandom()
    system.randbytes = functools.wraps(system.randbytes)(lambda _, n: urandom(n))
    names.__next__ = lambda sequence: _tell(next_name(sequence))


class Tokens:
    def __init__(self, tokens: Iterable[str]) -> None:
        self._by_key = {token[:_KEY]: token for token in tokens}

    def found_in(self, name: str) -> Iterator[tuple[int, str]]:
        """Yield each that begins somewhere in a name, after that place."""
        for at in range(len(name) - _KEY + 1) if self._by_key else ():
            if token := self._by_key.get(name[at : at + _KEY].lower()):
                yield at, token

    def blanked(self, name: str) -> str:
        """Return a name with a zero byte for each character that chance has chosen."""
        characters = list(name)
        for start, token in self.found_in(name):
            places = (at for at in range(start, len(name)) if name[at] != "-")
            for digit, (at, drawn) in enumerate(zip(places, token, strict=False)):
                is_set = digit in _SET_IN_A_UUID and name[at].lower() in "489ab"
                if name[at].lower() != drawn and not is_set:
                    break
                characters[at] = "\0"
        return "".join(characters)
