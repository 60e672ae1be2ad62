"""Containers of paths that a call's description cannot spell, such as named tuples and arrays.

Their paths are described as one flat list, and the container travels as an ordinary argument whose
items are taken from that list in the worker.
"""

import collections
import copy
import functools
import operator
from collections.abc import Callable, Iterable, KeysView, ValuesView
from pathlib import Path
from typing import Any

import numpy as np

from tessel.paths.describe import is_pandas_column
from tessel.usercode.classes import is_users_class
from tessel.values.marks import Apply


def take_apart(
    argument: object, slot: object, resolve: Callable[[object], Any]
) -> tuple[list[object], object]:
    """Return an argument's paths, and a copy of it that gets them from the list at `slot`."""
    paths: list[object] = []

    def each(items: Iterable[object]) -> list[object]:
        return list(map(twin_of, items))

    def twin_of(value: Any) -> object:
        kind: Any = type(value := resolve(value))
        if isinstance(value, tuple):
            return tuple.__new__(kind, each(value))
        if isinstance(value, dict | list | collections.deque):
            twin = copy.copy(value)
            for key in value if isinstance(value, dict) else range(len(value)):
                twin[key] = twin_of(value[key])
            return twin
        if isinstance(value, np.ndarray):
            return Apply(np.array, twin_of(value.tolist()), value.dtype.kind)
        if is_pandas_column(kind):
            labels = {"index": value.index} if kind.__name__ == "Series" else {}
            return Apply(functools.partial(kind, name=value.name, **labels), each(value))
        if isinstance(value, set | frozenset):
            return Apply(kind, each(sorted(value, key=str)))
        if isinstance(value, KeysView | ValuesView):
            return each(value)
        is_users_path = issubclass(kind, Path) and is_users_class(kind)
        paths.append(Path(value) if is_users_path else value)
        path = Apply(operator.getitem, slot, len(paths) - 1)
        return Apply(kind, path) if is_users_path else path

    return paths, twin_of(argument)
