"""Reading a call's description of its paths, which `paths.describe` makes."""

from collections.abc import Iterator
from typing import Any


def paths_in(argument: Any) -> Iterator[tuple[Any, ...]]:
    if type(argument) is list:
        for item in argument:
            yield from paths_in(item)
    elif type(argument) is tuple:
        yield from paths_in(argument[1]) if len(argument) == 2 else [argument]  # Of a dict, if 2.
