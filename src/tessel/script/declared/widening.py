"""Single calls that must act as `ReadWrite`, though their mode is right for other calls."""

import ast
import collections
import contextlib
import enum
import functools
import inspect
import numbers
from types import CodeType, FrameType
from typing import Any

from tessel.script import native
from tessel.script.declared import overwrites, side_writes
from tessel.script.declared.written_globals import Global, written_globals
from tessel.script.modes import Mode, Shape, Use
from tessel.script.renaming.plan import unwrap
from tessel.script.sites import Site, Sites
from tessel.values import hooks
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, UNPASSED

_ADDS_A_KEY = (
    "a look-up may add a key to the defaultdict `{}`. Use `.get` in the task, or pass a dict."
)
_CHANGES_A_PROPERTY = "they change what `{}` keeps in a cached_property. Change a copy of it."


class Widening:
    """One line's calls of one task."""

    def __init__(
        self, shape: Shape, site: Site, sites: Sites, caller: FrameType, given: dict[Any, Any]
    ) -> None:
        """`given` has the arguments of the line's first call."""
        self._shape, self._site, self._sites = shape, site, sites
        #: If a task raises, the script may go on with what it has made of their old items.
        self._blanks = [use for use in shape.objects if use.mode is Mode.WRITE]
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
        self._proofs = overwrites.proofs(site.function, shape)
        self._globals = list(written_globals(shape.function, caller, site.name))
        self.is_needed = any((self._blanks, self._tables, self._sums, self._globals))

    def globals(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> dict[str, Any]:
        """Return the globals that this call may change, as further arguments."""
        found: dict[str, Any] = {}
        for each in self._globals:
            value = unwrap(each.scope.get(each.name))
            is_new = not any(value is known for known in found.values())
            if is_new and self._may_change(each, value, dict(enumerate(args)) | kwargs):
                found[f"{UNPASSED}{each.name} ({len(found)})"] = value
                self._site.advise_if_repeated(
                    f"calls of {self._site.name} run one after another, since "
                    + (_ADDS_A_KEY if each.keys else _CHANGES_A_PROPERTY).format(each.name)
                )
        return found

    def _may_change(self, place: Global, value: object, given: dict[Any, Any]) -> bool:
        if place.keys:
            return self._may_add(value, place.keys, given)
        return is_user_class(native.real_type(value))

    def _may_add(self, table: Any, keys: list[side_writes.Key], given: dict[Any, Any]) -> bool:
        return _makes_entries(table) and not all(self._has(table, key, given) for key in keys)

    def uses(self, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType) -> list[Use]:
        """Return those that must be `ReadWrite` in this call."""
        is_direct = self._site.is_direct and caller not in self._sites.mapping
        is_guarded = self._blanks and (is_direct or self._sites.catchers.find(caller))
        found = self._blanks[:] if is_guarded else []
        found += [use for use, proof in self._proofs if not proof.holds()]
        given = dict(enumerate(args)) | kwargs if self._tables or self._sums else {}
        for use, sums in self._sums:
            if not all(_is_number(unwrap(given[use.key]), *each) for each in sums):
                found.append(use)
        for use, keys in self._tables:
            if self._may_add(unwrap(given[use.key]), keys, given):
                found.append(use)
                self._site.advise_if_repeated(
                    f"calls of {self._site.name} run one after another, since "
                    + _ADDS_A_KEY.format(use.name)
                )
        return found

    def _has(self, table: Any, key: side_writes.Key, given: dict[Any, Any]) -> bool:
        """Say whether a table surely has a key."""
        if type(table) in native.real_types or (keys := self._keys(key, given)) is None:
            return False
        return all(_is_plain(each) and dict.__contains__(table, each) for each in keys)

    def _keys(self, key: side_writes.Key, given: dict[Any, Any]) -> Any:
        """Return what a look-up asks for in this call, or None if that cannot be told."""
        if key is None:
            return None
        kind, value = key
        if kind == "part":
            value = self._part(value, given)
        elif kind != "constant":
            if type(place := self._shape.keys.get(value)) not in (int, str):
                return None
            value = unwrap(given[place])
        if kind == "items":
            return value if type(value) in (list, tuple, set, range, dict) else None
        return [value]

    def _part(self, node: ast.expr, given: dict[Any, Any]) -> object:
        """Return a part of an argument, or no plain key if a look would wait or run code."""
        if isinstance(node, ast.Name):
            place = self._shape.keys.get(node.id)
            return unwrap(given[place]) if type(place) in (int, str) else self
        owner: Any = (
            self._part(node.value, given)
            if isinstance(node, ast.Attribute | ast.Subscript)
            else self
        )
        match None if owner is self or hooks.is_pending(owner) else node:
            case ast.Attribute(_, name):
                is_field = issubclass(type(owner), tuple) and name in getattr(owner, "_fields", ())
                return unwrap(
                    getattr(owner, name) if is_field else inspect.getattr_static(owner, name, self)
                )
            case ast.Subscript(_, ast.Constant(index)) if type(owner) in (dict, list, tuple):
                with contextlib.suppress(LookupError, TypeError):
                    return unwrap(owner[index])
        return self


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
