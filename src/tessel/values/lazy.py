"""*Lazy* attributes: those that a class's own pickle leaves out, and that a reading task may fill.

Each is absent, None, False or a dict. What tasks have put there is residue. A *handle* is a value
for which no copy will do, such as an open file. Other processes get a gap in its place (see
`gaps`), and make their own, which has to come from the same data.
"""

import contextlib
import dis
import inspect
import itertools
from collections.abc import Iterator
from types import FrameType, FunctionType
from typing import Any, NamedTuple

from tessel.values import codec, gaps, hooks, made, properties, reducers, sources
from tessel.values._openings import dict_of
from tessel.values.by_class import ByClass
from tessel.values.errors import CannotTravel
from tessel.values.modules import is_user_class
from tessel.values.residue import Piece, Value

_WHOLE, _HANDLE = ("", 0), ("handle", 0)
HOLDER = "the attribute "
#: Begins the holder of a handle that a call has made in place of one that its object came without.
REMADE = "the lost object in "


class Handle(NamedTuple):
    mark: str
    source: int
    is_changed: bool  #: Whether a task has visibly changed it since it was made.


@ByClass
def is_followed(cls: type) -> bool:
    has_room = properties.can_be_named[cls] and bool(cls.__dictoffset__)
    return has_room and reducers.has_users_pickle(cls)


@ByClass
def _settable(cls: type) -> list[str]:
    """Return the names that are blank in a class, or that only its methods give a value."""
    bases = filter(is_user_class, reversed(cls.__mro__))
    members = {name: each for base in bases for name, each in vars(base).items()}
    functions = (e for e in map(sources.inside, members.values()) if type(e) is FunctionType)
    steps = (step for each in functions for step in dis.get_instructions(each.__code__))
    names = {*members, *(step.argval for step in steps if step.opname == "STORE_ATTR")}
    return sorted(n for n in names if not n.endswith("__") and _is_blank(getattr(cls, n, None)))


def _is_blank(value: object) -> bool:
    return value is None or value is False


def names_of(owner: object) -> dict[str, str]:
    """Return an object's lazy attributes, by their holders."""
    if not is_followed[cls := type(owner)]:
        return {}
    fields = dict.fromkeys(_settable[cls]) | dict_of(owner)
    tables = {id(each) for each in fields.values() if issubclass(type(each), dict)}
    with contextlib.suppress(CannotTravel):
        tables -= set(map(id, _parts(reducers.reduce(owner)[1:3], 3) if tables else ()))
    found = (name for name, each in fields.items() if _is_blank(each) or id(each) in tables)
    plain = (name for name in found if not hasattr(getattr(cls, name, None), "__get__"))
    return {f"{HOLDER}{cls.__qualname__}.{name}": name for name in plain}


def _parts(item: Any, depth: int) -> Iterator[Any]:
    yield item
    if depth and type(item) in (dict, tuple):
        for part in item.values() if type(item) is dict else item:
            yield from _parts(part, depth - 1)


def length_of(owner: object, name: str) -> int | None:
    return len(table) if isinstance(table := dict_of(owner).get(name), dict) else None


def source_of(owner: object, setter: FrameType) -> int:
    """Return a digest of what the function that is setting a handle may have made it from."""
    method = sources.inside(inspect.getattr_static(type(owner), setter.f_code.co_name, None))
    fields = sources.fields(method, owner, {*names_of(owner).values()})
    return made.digest_of_sources(method, None, *fields)


def read(owner: object, name: str, length: int | None) -> Value | None:
    """Return what an attribute has gained since it had that `length_of`, if a copy will do."""
    value = dict_of(owner).get(name)
    with contextlib.suppress(CannotTravel, LookupError):
        if length is None or not isinstance(value, dict):
            return Value.of({_WHOLE: _encode(value)})
        added = itertools.islice(value.items(), length, None)
        return Value.of({(f"{codec.fingerprint(e[0]):x}", 0): _encode(e) for e in added})
    return None


def of_handle(handle: Handle) -> Value:
    return Value.of({_HANDLE: _encode(tuple(handle))})


def give(owner: object, name: str, value: Value) -> Handle | None:
    for key, piece in (value.pieces or {}).items():
        found = codec.decode(memoryview(bytearray(piece.data)))[0]
        if key == _HANDLE:
            gaps.note(owner, name, (handle := Handle(*found)).mark)
            return handle
        if key == _WHOLE:
            dict_of(owner)[name] = found
        else:
            dict_of(owner)[name][found[0]] = found[1]
    return None


def _encode(value: Any) -> Piece:
    def refer(item: Any) -> None:
        if hooks.name_of(item):  # Line by line, it follows that object's changes.
            raise LookupError

    return Piece(b"".join(codec.Encoding([value], refer).pieces()))
