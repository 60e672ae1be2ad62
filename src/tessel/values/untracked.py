"""The paths that this process has passed through `tessel.untracked`."""

import os
from collections.abc import Callable

paths: set[str] = set()
listeners: list[Callable[[str], None]] = []  #: Told of each new one.


def add(path: str | bytes | os.PathLike[str]) -> None:
    add_real(os.path.realpath(os.fsdecode(path)).rstrip("/"))


def add_real(path: str) -> None:
    if not is_untracked(path):
        paths.add(path)
        for listener in listeners:
            listener(path)


def is_untracked(path: str) -> bool:
    while paths and path and path not in paths:
        path = path.rpartition("/")[0]
    return path in paths
