"""Tasks that the runtime itself submits."""

import sys
from typing import Any

from tessel.cpython import bytecode
from tessel.cpython.instances import own_dict
from tessel.values.members import all_objects
from tessel.values.recorder import replay
from tessel.values.slabs import join, replay_each, replay_rows, replay_slab, split

__all__ = [
    "identity",
    "join",
    "nothing",
    "replay",
    "replay_each",
    "replay_rows",
    "replay_slab",
    "split",
]

# Stored jobs know replays by these numbers, which were once the digests of its bytecode.
_REPLAY_DIGESTS = {
    (3, 11): 0x7FD3B95961E165F4,
    (3, 12): 0xE585CCB41657BDB5,
    (3, 13): 0x2790C24F6CF706ED,
    (3, 14): 0xB4F7E7075EECEF4E,
}
bytecode.pinned[replay.__code__] = _REPLAY_DIGESTS.get(sys.version_info[:2], 1)


def identity(value: Any) -> Any:
    return value


def nothing(value: Any) -> None:
    return None


def put_in(target: Any, stand_ins: list[Any], tables: list[Any]) -> None:
    """See `tessel.script.library_tables`."""
    replace_among(all_objects([target]), stand_ins, tables)


def replace_among(objects: list[Any], olds: list[Any], news: list[Any]) -> None:
    """Change the items of lists and dicts, and the attributes of other objects."""
    changes = dict(zip(map(id, olds), news, strict=True))
    for item in objects:
        if type(item) is list:
            item[:] = [changes.get(id(each), each) for each in item]
        for names in item, own_dict(item):
            if names is not None and issubclass(type(names), dict):
                found = {k: changes[id(v)] for k, v in dict.items(names) if id(v) in changes}
                dict.update(names, found)


#: Those whose names say that they are Tessel's. Equal calls of them give equal results.
PURE = identity, replay, split, replay_each, replay_rows, replay_slab, join, put_in
