"""The attributes of libraries that a task's code names, such as `math.tau`, as they were before it.

A task may assign to one for a while. No table of `ambient` has that, since it is gone by the end.
"""

import builtins
import sys
from collections.abc import Mapping
from types import ModuleType
from typing import Any

from tessel.ambient.installed.packages import names_of
from tessel.values.catalog import catalog
from tessel.values.definitions import ABSENT
from tessel.worker.programs import Program

_CONTAINERS = list, dict, set


class Attributes:
    def __init__(self, program: Program) -> None:
        self._words = program.words
        self._tables: list[tuple[Mapping[str, Any], dict[str, Any]]] = []
        self._containers: list[tuple[Any, list[int], Any]] = []  # The copy keeps those ids in use.
        holders, seen = (
            [builtins, *program.values()],
            {id(sys.modules["tessel"])},
        )  # It loads its names late.
        for holder in holders:  # The list grows as it is read.
            is_new = id(holder) not in seen and id(holder) not in catalog.keys  # Or the user's.
            if is_new and issubclass(type(holder), ModuleType | type):
                seen.add(id(holder))
                holders += self._note(holder)

    def are_unchanged(self) -> bool:
        for table, old in self._tables:
            for name in self._words.intersection(table).union(old):
                new = table.get(name, ABSENT)
                is_imported = name not in old and type(new) is ModuleType
                if not (is_imported or new is old.get(name, ABSENT)):
                    return False
        return all(_ids_in(container) == ids for container, ids, _ in self._containers)

    def _note(self, holder: Any) -> list[Any]:
        table = names_of(holder) or vars(holder)
        named = {name: table[name] for name in self._words.intersection(table)}
        self._tables.append((table, named))
        lists = (each for each in named.values() if type(each) in _CONTAINERS)
        self._containers += [(each, _ids_in(each), each.copy()) for each in lists]
        return list(named.values())


def _ids_in(container: Any) -> list[int]:
    return [*map(id, container), *map(id, container.values() if type(container) is dict else ())]
