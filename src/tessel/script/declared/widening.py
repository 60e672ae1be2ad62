"""Single calls that must act as `ReadWrite`, though their mode is right for other calls."""

import collections
import enum
import functools
import inspect
import numbers
from types import CodeType, FrameType
from typing import Any

from tessel.script import native
from tessel.script.declared import side_writes
from tessel.script.modes import Mode, Shape, Use
from tessel.script.renaming.plan import unwrap
from tessel.script.sites import Site, Sites
from tessel.values.nodes import ATOMS


class Widening:
    """One line's calls of one task."""

    def __init__(
        self, shape: Shape, site: Site, sites: Sites, caller: FrameType, given: dict[Any, Any]
    ) -> None:
        """`given` has the arguments of the line's first call."""
        self._shape, self._site, self._sites = shape, site, sites
        #: If a task raises, the script may go on with what it has made of their old items.
        self._blanks = [use for use in shape.objects if use.mode is Mode.WRITE and site.may_wait]
        self._tables: list[tuple[Use, list[side_writes.Key]]] = []
        self._sums: list[tuple[Use, list[tuple[str, set[str]]]]] = []
        code: CodeType | None = getattr(shape.function, "__code__", None)
        declared = {use.key for use in (*shape.objects, *shape.paths)} | shape.tuples.keys()
        for name, key in shape.keys.items() if code else ():
            if code is None or type(key) not in (int, str) or key in declared:
                continue
            if sums := side_writes.summed_properties(code, name):
                self._sums.append((Use(key, name, Mode.READ, 0), sums))
            if _makes_entries(given[key]):
                keys, does_more = side_writes.look_ups(code, name)
                if keys and (does_more or side_writes.may_be_listed(caller, site.name, key)):
                    self._tables.append((Use(key, name, Mode.READ, 0), keys))
        self.is_needed = bool(self._blanks or self._tables or self._sums)

    def uses(self, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType) -> list[Use]:
        """Return those that must be `ReadWrite` in this call."""
        is_guarded = self._blanks and (self._site.is_direct or self._sites.is_in_try(caller))
        found = self._blanks[:] if is_guarded and caller not in self._sites.mapping else []
        given = dict(enumerate(args)) | kwargs if self._tables or self._sums else {}
        for use, sums in self._sums:
            if not all(_is_number(unwrap(given[use.key]), *each) for each in sums):
                found.append(use)
        for use, keys in self._tables:
            table = unwrap(given[use.key])
            if _makes_entries(table) and not all(self._has(table, key, given) for key in keys):
                found.append(use)
                self._site.advise_if_repeated(
                    f"calls of {self._site.name} run one after another, since a look-up may add a"
                    f" key to the defaultdict `{use.name}`. Use `.get` in the task, or pass a dict."
                )
        return found

    def _has(self, table: Any, key: side_writes.Key, given: dict[Any, Any]) -> bool:
        """Say whether a table surely has a key."""
        if key is None or type(table) in native.real_types:
            return False
        kind, value = key
        if kind != "constant":
            if type(place := self._shape.keys.get(value)) not in (int, str):
                return False
            value = unwrap(given[place])
        if kind == "items" and type(value) not in (list, tuple, set, range, dict):
            return False
        keys = value if kind == "items" else [value]
        return all(_is_plain(each) and dict.__contains__(table, each) for each in keys)


def _is_number(owner: object, name: str, terms: set[str]) -> bool:
    """Say whether a cached property surely is a number, or will be made of numbers."""
    if type(owner) in native.real_types:
        return False
    kept = inspect.getattr_static(owner, name, None)
    is_unmade = type(kept) is functools.cached_property
    values = [inspect.getattr_static(owner, each, None) for each in terms] if is_unmade else [kept]
    return all(issubclass(type(value), numbers.Number) for value in values)


def _makes_entries(value: object) -> bool:
    return issubclass(native.real_type(unwrap(value)), collections.defaultdict)


def _is_plain(key: Any) -> bool:
    """Say whether looking this up needs no wait."""
    cls = type(key)
    if cls is tuple:
        return all(map(_is_plain, key))
    is_known = (
        cls in ATOMS
        or issubclass(cls, enum.Enum)
        or cls.__module__.partition(".")[0] in ("numpy", "datetime", "pathlib")
    )
    return is_known and cls.__hash__ is not None and cls not in native.real_types
