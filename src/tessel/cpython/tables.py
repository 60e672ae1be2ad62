"""Work on many keys of a dict, with no loop in Python."""

from collections import deque
from collections.abc import Iterable
from itertools import repeat
from typing import Any

_exhaust = deque[Any](maxlen=0).extend


def discard_keys(table: dict[Any, Any], keys: Iterable[Any]) -> None:
    if table:
        _exhaust(map(table.pop, keys, repeat(None)))
