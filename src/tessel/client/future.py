"""The result of a call. Using it in any way waits for it, and from then on it acts as its value."""

import operator
from collections.abc import Callable
from typing import Any

from tessel.client._future import PENDING, Fields, on_drop, pending_version, set_value, set_version
from tessel.client.forwarding import special_methods

__all__ = ["PENDING", "Future", "on_drop", "pending_version", "set_value", "set_version"]


class Hooks:
    """What the running session lends to futures."""

    resolve: Callable[[list["Future"]], None]


class Future(Fields):
    """Beware: `isinstance`, `==` and `hash` are uses. Test with `type(x) is Future`.

    version   value     the future
    its own   PENDING   waits for that version
    0         PENDING   is part of a written object; see `objects.renaming.objects`
    its own   set       is the argument that its task returns, if the task succeeds
    0         set       has been synced
    """

    __slots__ = ("__weakref__",)

    def __getattr__(self, name: str) -> Any:
        return getattr(value_of(self), name)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return value_of(self).__class__  # type: ignore[no-any-return]


make_future = Future._tessel_make
get_version = operator.attrgetter("_tessel_version")
get_value = operator.attrgetter("_tessel_value")


def is_settled(future: Future) -> bool:
    return not future._tessel_version and future._tessel_value is not PENDING


def unwrap(item: Any) -> Any:
    """Return what a future already stands for, without waiting."""
    while type(item) is Future and item._tessel_value is not PENDING:
        item = item._tessel_value
    return item


def value_of(item: Any) -> Any:
    """Return a future's value, waiting if need be. Anything else is returned as it is."""
    while type(item) is Future:
        if item._tessel_version or item._tessel_value is PENDING:
            Hooks.resolve([item])
        item = item._tessel_value
    return item


for _name, _method in special_methods(value_of).items():
    setattr(Future, _name, _method)


def _equals(future: Future, other: object) -> Any:
    """The gate gives `==` values, so this is asked by containers, which try identity first."""
    value = value_of(future)
    return (other is not future and value is value_of(other)) or value == other


Future.__eq__ = _equals  # type: ignore[method-assign,assignment]
