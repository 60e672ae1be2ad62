from collections.abc import Callable, Iterable, Mapping, Sequence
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

def key_of_call(
    arguments: tuple[object, ...],
    objects: Sequence[object],
    versions: Iterable[int],
    table: dict[int, Any],
    more: object,
    /,
) -> tuple[Any, ...]:
    """Return a hash of the addresses that `gather` would find, `more`, and each version's entry."""

def is_interned(value: object, /) -> bool: ...
