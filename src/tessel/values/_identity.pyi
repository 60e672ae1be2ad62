from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

def install(
    has_copies: Mapping[type, bool],
    is_users: Mapping[str, bool],
    check_pair: Callable[[Any, Any], None],
    check_id: Callable[[Any], None],
    addresses: set[int],
    *functions: object,
) -> None:
    """Have `id`, `is_` and `is_not` call a check if a user's file gives them such a class.

    The ids that such a file takes of mutable objects go into `addresses`.
    """

def is_one(pair: object, /) -> bool:
    """Do as `is_` then does."""

def gather(
    arguments: tuple[object, ...], objects: Sequence[object], /
) -> list[tuple[int, list[Any], list[Any]]]:
    """Return the strings, dates and tuples of atoms that these are or hold, in batches.

    Only tuples are searched in depth. A large container has a batch to itself. Each batch comes
    after a hash of its addresses, and before its other tuples. Dicts and lists among `arguments`
    are passed over, since those are among `objects` too.
    """

def note_in(by_version: dict[int, Any], most: int, spill: Callable[[Any], None], /) -> None:
    """Take those parts of `originals`, before the next two are used."""

def key_of_call(
    arguments: tuple[object, ...],
    objects: Sequence[object],
    inputs: Collection[int],
    writes: Sequence[object],
    is_checked: bool,
    /,
) -> tuple[Any, ...]:
    """Return what is the same for two calls whose outputs can hold the same values."""

def note_as_last(
    last: tuple[object, Any, Any] | None,
    ticket: int,
    arguments: tuple[object, ...],
    objects: Sequence[object],
    inputs: Collection[int],
    writes: Sequence[object],
    is_checked: bool,
    /,
) -> bool:
    """If a call with one result has the key in `last`, note the rest of that for its outputs."""

def is_interned(value: object, /) -> bool: ...
