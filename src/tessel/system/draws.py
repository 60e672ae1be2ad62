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


@functools.cache
def watch() -> None:
    names: Any = vars(tempfile)["_RandomNameSequence"]
    real_bytes, real_name = posix.urandom, names.__next__

    def tell(token: str) -> None:
        for listener in listeners:
            listener(token)

    @functools.wraps(real_bytes)
    def urandom(size: int, /) -> bytes:
        data, caller = real_bytes(size), sys._getframe().f_back
        module = str(caller.f_globals.get("__name__")) if caller else ""
        is_own = module.startswith("tessel.") and module != __name__
        if _KEY // 2 <= len(data) <= _MOST_BYTES and not is_own:
            tell(data.hex())
        return data

    def next_name(sequence: object) -> str:
        tell(name := str(real_name(sequence)))
        return name

    vars(os)["urandom"] = vars(posix)["urandom"] = urandom
    system: Any = random.SystemRandom
    system.randbytes, names.__next__ = lambda _, n: urandom(n), next_name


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
