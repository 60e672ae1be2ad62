"""The keys that look-ups add to a `defaultdict`, here a *table*, that tasks only read.

Each call has a copy of the table, which lacks what earlier calls have added to theirs. A look-up
gives the same either way. So a worker only reports what a task added, and whether it did anything
that depends on the keys (`worker.defaults`). As calls retire, the script keeps the additions in
program order, and has a call that needed some run again with them (`objects.sharing.defaults`).
"""

import collections
import contextlib
import contextvars
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

from tessel.values import codec, reducers
from tessel.values._contents import classes_of
from tessel.values.by_class import ByClass
from tessel.values.marks import Apply
from tessel.values.members import stop_at_pending
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS

#: A table or a value: where it is and its tag, as in a `values.report.Review`.
Place = tuple[int, int]
#: What a table is to be given: each encoded key and value, after so many of its own keys.
Given = list[tuple[int, bytes]]

is_table = ByClass(lambda cls: issubclass(cls, collections.defaultdict))
_arguments = contextvars.ContextVar[Mapping[int, Any]]("a call's objects")


@ByClass
def equals_only_itself(cls: Any) -> bool:
    return is_user_class(cls) and cls.__hash__ is object.__hash__


class Use(msgspec.Struct, array_like=True):
    """One call's, of one table."""

    place: Place
    size: int  #: As it came.
    given: Given
    is_written: bool  #: The call changes the table, or puts it where it cannot be followed.
    is_listed: bool
    #: The keys that it asked for in vain. One that cannot travel is empty.
    missed: list[bytes] = []
    #: Each key with its value, likewise, and the places in the outputs that hold the value.
    added: list[tuple[bytes, list[Place]]] = []
    copies: list[Place] = []  #: In the outputs.


encode_uses = msgspec.msgpack.Encoder().encode
decode_uses = msgspec.msgpack.Decoder(list[Use]).decode


def among(objects: Sequence[Any], is_wanted: ByClass[bool] = is_table) -> dict[int, Any]:
    """Return them by number."""
    if not any(map(is_wanted.__getitem__, classes_of(objects))):
        return {}
    return {number: each for number, each in enumerate(objects) if is_wanted[type(each)]}


def outermost(value: Any) -> list[Any]:
    """Return the tables in a value, without those inside them."""
    found, reached, seen = [], [value], set()
    for item in reached:
        if (cls := type(item)) in ATOMS or id(item) in seen:
            continue
        seen.add(id(item))
        if is_table[cls]:
            found.append(item)
        elif cls in (list, tuple, dict):
            reached += item.values() if cls is dict else item
        elif is_user_class(cls):
            reached += reducers.attributes(item).values()
    return found


def encode(key: Any, value: Any, numbers: Mapping[int, int], *, may_copy: bool = False) -> bytes:
    """Return nothing if another process could not make that very key.

    `numbers` has, by id, those of a call's objects that equal only themselves.
    """
    met = {}

    def refer(item: Any) -> Any:
        if id(item) not in numbers:
            return stop_at_pending(item)
        met[numbers[id(item)]] = item
        return Apply(_argument, numbers[id(item)])

    for way in (stop_at_pending, refer) if numbers else (refer,):
        with contextlib.suppress(Exception):
            data = b"".join(codec.Encoding([key, value], way).pieces())
            if decode(data, met)[0] in {key} or (may_copy and way is refer):
                return data
    return b""


def decode(data: bytes, objects: Mapping[int, Any]) -> list[Any]:
    """Return a key and its value, or nothing if there are none or an object is lacking."""
    token = _arguments.set(objects)
    try:
        return codec.decode(data) if data else []
    except _Lacking:
        return []
    finally:
        _arguments.reset(token)


class _Lacking(LookupError):
    pass


def _argument(number: int) -> Any:
    if number not in _arguments.get():
        raise _Lacking
    return _arguments.get()[number]


def by_id(objects: Mapping[int, Any]) -> dict[int, int]:
    return {id(each): number for number, each in objects.items()}


def merge(table: Any, additions: Iterable[tuple[int, Any, Any]]) -> None:
    """Put in each key and value, after so many of the table's own keys."""
    own, merged, done = [*dict.items(table)], dict[Any, Any](), 0
    for position, key, value in additions:
        merged.update(own[done:position])
        done = max(done, position)
        if (known := merged.setdefault(key, dict.get(table, key, value))) is not value:
            for inner, other in zip(outermost(known), outermost(value), strict=False):
                merge(inner, [(dict.__len__(inner), *pair) for pair in dict.items(other)])
    merged.update(own[done:])
    dict.clear(table)
    dict.update(table, merged)
