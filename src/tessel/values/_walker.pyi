from collections.abc import Callable, Iterable
from typing import Any

from tessel.values.nodes import Node

class Walker:
    """A subclass supplies `_handlers`, `_substitute` and `_refuse_cycle`. Only its handlers may add
    to the fields: until one has run, an empty field is an object that all walkers share.
    """

    refer: Callable[[Any], Any] | None
    objects: list[Any]  #: By number. Holding them stops ids from being used again.
    numbers: dict[int, int]  #: By id. Negative for an object whose maker is being encoded.
    #: Each array's number, and the array as an exact `ndarray` or an `Unchanged`.
    arrays: list[tuple[int, Any]]
    positions: dict[int, int]  #: Of the input versions that it met.
    found: list[str]  #: Keys of the definitions that it met.
    #: Ranges of numbers that lie inside objects with rules of their own, and those objects.
    sealed: list[tuple[range, Any]]
    parts: list[Any]  #: What `call` returns. After an exception, as far as it got.
    inputs: list[int]  #: After `call`: the versions of its files, and then the `positions`.
    written_objects: int  #: How many of the objects are in the call's writes.
    written_inputs: int  #: The same for the input versions.

    def __init__(
        self, refer: Callable[[Any], Any] | None = None, skips_containers: bool = False, /
    ) -> None:
        """With `skips_containers`, `refer` is not asked about a plain dict, list or tuple."""

    def node(self, value: Any, /) -> Node: ...
    def extend(self, nodes: list[Node], values: Iterable[Any], /) -> None:
        """Append a node for each value."""

    def number(self, value: Any, key: int, /) -> int:
        """Give the next number to an object, whose id is `key`."""

    def call(
        self,
        writes: tuple[int | list[Any], ...],
        bound: Iterable[Any],
        function: Any,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        known: dict[Any, Node],
        files: tuple[Any, list[int], int],
        /,
    ) -> list[Any]:
        """Return a call's parts, with None for its arrays and the process state; see `calls`.

        `known` has nodes that stand for some arguments, by position or keyword.
        """

    def light_call(self, *as_for_call: Any) -> list[Any] | None:
        """Do as `call`, but return None as soon as a handler would run, but for `scalars`."""

#: Classes whose handler gives a SCALAR node and does no more, unless it meets a NaN.
scalars: set[type]

def is_flat(value: object, /) -> bool:
    """Say whether this is a dict, list or tuple, of no subclass, that holds only atoms."""
