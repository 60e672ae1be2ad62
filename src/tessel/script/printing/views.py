"""What a handler, its filters and formatter could read at one moment, if they are the user's.

A handler gets a record in its turn, when the script may be further on. So it gets it with copies of
them, which find the variables as they were. What they change themselves, such as a count, is in
turn already: it is read from the script's own objects, and written back to those.
"""

import contextlib
import enum
import functools
import inspect
import logging
import os
import pickle
import threading
from collections.abc import Iterator
from types import CellType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from tessel.usercode.gating import looks, sources
from tessel.values import hooks
from tessel.values.modules import is_user_class, is_user_file, is_user_module

_STANDARD = logging.StreamHandler, logging.FileHandler, logging.Formatter, type(None)
_ABSENT, _ITEMS = object(), object()
Contents = dict[Any, Any]  #: Under `_ITEMS`, that of a list or set.

#: The places that filters and formatters have changed, with their holders.
_own: dict[tuple[int, Any], Any] = {}


class View:
    def __init__(self, handler: logging.Handler) -> None:
        self._handler, self._methods = handler, _methods_of(handler)
        self._parts = [handler.formatter, *handler.filters]
        self._roots = [*self._parts, *self._methods.values()]
        self._spared = {id(each) for one in self._methods.values() for each in _targets_of(one)}
        self._words: set[str] = set()
        self._held: dict[int, tuple[Any, Contents]] = {}
        count = -1
        while count != len(self._words):  # Each new word may name more of a module.
            count, self._held, unvisited = len(self._words), {}, self._roots[:]
            while unvisited:
                unvisited += self._visit(unvisited.pop())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, View) and self._marks() == other._marks()

    def _marks(self) -> object:
        return [*map(id, self._roots)], [_identities(each) for _, each in self._held.values()]

    def _visit(self, item: Any) -> list[Any]:
        if id(item) in self._held or id(item) in self._spared:
            return []
        if type(item) is MethodType or type(item) is tuple:
            return [item.__func__, item.__self__] if type(item) is MethodType else [*item]
        if type(item) is FunctionType and is_user_file(item.__code__.co_filename):
            self._words.update(_words_of(item.__code__))
            names = {word: item.__globals__[word] for word in self._words & item.__globals__.keys()}
            self._held[id(item)] = item, names
            return [*names.values(), *(item.__closure__ or ())]
        if (contents := self._contents(item)) is None:
            return []
        self._held[id(item)] = item, contents
        if hasattr(item, "__dict__"):  # An array may be large, so it counts only if it is named.
            contents = {k: v for k, v in contents.items() if k in self._words or not _is_array(v)}
        return [type(item), *contents.values()]

    def _contents(self, item: Any) -> Contents | None:
        cls = type(item)
        if (id(item), _ITEMS) in _own:
            return None
        if cls is list or cls is set:
            return {_ITEMS: tuple(item)}
        if _is_array(item):
            return {"pickle": pickle.dumps(item)}
        if cls is dict or item is os.environ:
            return dict(item)
        if cls is CellType:
            with contextlib.suppress(ValueError):
                return {"cell_contents": item.cell_contents}
        if cls is ModuleType and (item is os or is_user_module(item)):
            words = self._words & ({"environ"} if item is os else vars(item).keys())
            return {word: vars(item)[word] for word in words}
        if issubclass(cls, type):
            bases = [base for base in reversed(item.__mro__) if is_user_class(base)]
            names = (pair for base in bases for pair in vars(base).items())
            is_copied = bases and cls is type
            return (
                {k: v for k, v in names if not k.startswith("__") or k == "__call__"}
                if is_copied
                else None
            )
        is_bag = issubclass(cls, threading.local) or cls.__module__ in ("types", "argparse")
        if hooks.is_pending(item) or issubclass(cls, _UNCOPIED) or not hasattr(item, "__dict__"):
            return None
        return dict(vars(item)) if is_bag or is_user_class(cls) else None

    @contextlib.contextmanager
    def in_force(self) -> Iterator[None]:
        """Have the handler use the copies. The caller holds its lock."""
        copier, names = _Copier(self._held), vars(self._handler)
        formatter, *filters = map(copier.copy, self._parts)
        methods = {n: f for n, f in self._methods.items() if n not in names}
        names |= {n: MethodType(copier.copy(f), self._handler) for n, f in methods.items()}
        (filterer := logging.Filterer()).filters = filters
        own, names["formatter"] = names["formatter"], formatter
        names.setdefault("filter", filterer.filter)
        try:
            yield
        finally:
            names["formatter"] = own
            for name in "filter", *methods:
                names.pop(name, None)
            copier.write_back()


_UNCOPIED = (
    *(enum.Enum, logging.Handler, logging.Logger, FunctionType, ModuleType),
    *(dict, list, set, tuple, str, int, float),  # Their subclasses.
)


def _is_array(item: Any) -> bool:
    return type(item) is np.ndarray and not item.dtype.hasobject


def _methods_of(handler: logging.Handler) -> dict[str, FunctionType]:
    names = {name for cls in type(handler).__mro__ if is_user_class(cls) for name in vars(cls)}
    found = {name: inspect.getattr_static(type(handler), name) for name in sorted(names)}
    return {n: f for n, f in found.items() if type(f) is FunctionType and not n.startswith("__")}


def _targets_of(method: FunctionType) -> Iterator[object]:
    """Yield where a handler may put records. The script's looks at those wait; see `collectors`."""
    code = method.__code__
    cells = dict(zip(code.co_freevars, method.__closure__ or (), strict=True))
    for name in {*_words_of(code), *cells}:
        value = (
            _read(cells[name], "cell_contents") if name in cells else method.__globals__.get(name)
        )
        if name in _changed_by(code) or is_user_class(type(value)):
            yield value


@functools.cache
def _changed_by(code: CodeType) -> set[str]:
    function = sources.definition_of(code)
    return looks._changed_outside(function) if function else set(_words_of(code))


def has_users_code(handler: logging.Handler) -> bool:
    """It is asked of each handler at each call."""
    if type(handler) in _STANDARD and type(handler.formatter) in _STANDARD and not handler.filters:
        return False
    parts = (
        getattr(each, "__func__", each) for each in (handler, handler.formatter, *handler.filters)
    )
    return any(
        is_user_file(each.__code__.co_filename)
        if type(each) is FunctionType
        else is_user_class(type(each))
        for each in parts
    )


class _Copier:
    def __init__(self, held: dict[int, tuple[Any, Contents]]) -> None:
        self._held = held
        self._copies: dict[int, Any] = {}
        self._made: list[tuple[Any, Any, Contents]] = []  # Originals, copies, and their contents.

    def copy(self, item: Any) -> Any:
        cls = type(item)
        if cls is MethodType:
            return MethodType(self.copy(item.__func__), self.copy(item.__self__))
        if id(item) in self._copies or id(item) not in self._held or (id(item), _ITEMS) in _own:
            return self._copies.get(id(item), item)
        contents, holder = self._held[id(item)][1], _holder(item)
        if _is_array(item):
            return self._copies.setdefault(id(item), pickle.loads(contents["pickle"]))
        made = self._copies[id(item)] = self._blank(item)
        contents = {
            key: [*map(self.copy, value)] if key is _ITEMS else self.copy(value)
            for key, value in contents.items()
            if (id(holder), key) not in _own
        }
        contents |= {key: _read(holder, key) for at, key in [*_own] if at == id(holder)}
        for key, value in contents.items():
            _write(_holder(made), key, value)
        self._made.append((holder, _holder(made), _all_of(_holder(made))))
        return made

    def _blank(self, item: Any) -> Any:
        cls = type(item)
        if cls is FunctionType:
            cells = item.__closure__ and tuple(
                cell if name == "__class__" else self.copy(cell)
                for name, cell in zip(item.__code__.co_freevars, item.__closure__, strict=True)
            )
            names = self._copies.setdefault(id(item.__globals__), dict(item.__globals__))
            made = FunctionType(item.__code__, names, item.__name__, item.__defaults__, cells)
            made.__kwdefaults__ = item.__kwdefaults__
            return made
        if item is os.environ:
            return {}
        if cls in (dict, list, set, CellType):
            return cls()
        if cls is ModuleType:
            vars(module := ModuleType(item.__name__)).update(vars(item))
            if item is os:
                vars(module)["getenv"] = lambda *args: self.copy(os.environ).get(*args)
            return module
        if cls is type:
            return type(item.__name__, (item,), {"__module__": item.__module__, "__slots__": ()})
        return (
            SimpleNamespace()
            if isinstance(item, threading.local | SimpleNamespace)
            else object.__new__(self.copy(cls))
        )

    def write_back(self) -> None:
        originals = {
            id(made): self._held[at][0] for at, made in self._copies.items() if at in self._held
        }
        for at, array in self._copies.items():
            if (
                _is_array(array)
                and array.tobytes() != pickle.loads(self._held[at][1]["pickle"]).tobytes()
            ):
                _own[at, _ITEMS] = original = self._held[at][0]
                original[...] = array
        for holder, made, before in self._made:
            now = _all_of(made)
            old, new = _identities(before), _identities(now)
            for key in (key for key in old | new if old.get(key) != new.get(key)):
                value = now.get(key, _ABSENT)
                if key is _ITEMS:
                    value = [originals.get(id(each), each) for each in value]
                _own[id(holder), key] = holder
                _write(holder, key, originals.get(id(value), value))


def _holder(item: Any) -> Any:
    return item.__globals__ if type(item) is FunctionType else item


def _all_of(holder: Any) -> Contents:
    if type(holder) in (list, set):
        return {_ITEMS: tuple(holder)}
    if type(holder) is CellType:
        return {"cell_contents": _read(holder, "cell_contents")}
    return dict(holder if type(holder) is dict else vars(holder))


def _identities(contents: Contents) -> Contents:
    return {
        key: [*map(id, value)]
        if key is _ITEMS
        else value
        if type(value) in (str, bytes)
        else id(value)
        for key, value in contents.items()
    }


def _read(holder: Any, key: Any) -> Any:
    with contextlib.suppress(KeyError, AttributeError, ValueError):
        return holder[key] if type(holder) is dict else getattr(holder, key)
    return _ABSENT


def _write(holder: Any, key: Any, value: Any) -> None:
    if key is _ITEMS:
        holder.clear()
        (holder.extend if type(holder) is list else holder.update)(value)
    elif type(holder) is CellType or type(holder) is type:
        if value is not _ABSENT:
            setattr(holder, key, value)
    else:
        names = holder if type(holder) is dict or holder is os.environ else vars(holder)
        names.pop(key, None) if value is _ABSENT else names.update({key: value})


def _words_of(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    yield from ("environ",) * ("getenv" in code.co_names)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _words_of(constant)
        elif type(constant) is str:
            yield constant
