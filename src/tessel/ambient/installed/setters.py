"""Settings inside compiled code, found as their setters are called, from whatever depth.

A function is a setter if a getter beside it then gives what it was given, or if its one argument
turns up in a word of its library, and nothing else changes. From then on, that value is read.
"""

import contextlib
import functools
import re
import struct
import threading
from array import array
from collections.abc import Callable
from typing import Any

from tessel.ambient.installed import _survey, _taps, importing, packages, surveys, words
from tessel.ambient.installed.places import Path
from tessel.ambient.installed.steps import SEEDS

CALL = "()"  #: It ends the path of such a setting, after the setter's name.
Arguments = tuple[tuple[Any, ...], dict[str, Any]]

#: Each process chooses these for itself.
_OWN = re.compile("thread|cpu|cuda|device|stream|pool", re.IGNORECASE)
_LOOKS, _MOST_WORDS = 4, 2
_FORMATS = {bool: "q i ?", int: "q i", float: "d f"}

#: Each gives the arguments that would set its setting to what it is now.
readers: dict[Path, Callable[[], Arguments]] = {}
#: What each gave when `settings` last looked, or else before the setter's first call.
last: dict[Path, Arguments] = {}
#: The names of the setters that have getters.
paired: set[str] = set()
getters: dict[Path, Callable[[], Any]] = {}
_tapped: set[int] = set()


def tap_module(module: str, names: dict[str, Any]) -> None:
    if not str(names.get("__file__", ".so")).endswith(".so"):
        return
    for name, function in [*names.items()]:
        cls = type(function)
        is_compiled = cls is type(len) or cls.__name__ in ("cython_function_or_method", "nb_func")
        if is_compiled and (packages.of(function) or packages.module_of(function) == "None"):
            _tap((module, name, CALL), function, names)


def is_tapped(function: Any) -> bool:
    return id(function) in _tapped


def follow_getter(path: Path, first: Any) -> None:
    """Its setter was called before anything could hear that."""
    last[path], readers[path] = _as_one(first), lambda: _as_one(getters[path]())


def _tap(path: Path, function: Any, names: dict[str, Any]) -> None:
    if _OWN.search(path[1]) or SEEDS.search(path[1]):
        return
    _tapped.add(id(function))
    rest = re.fullmatch("_?set(.+)", path[1])
    starts = ("get", "_get", "is", "_is") if rest else ()
    found = [names[name] for start in starts if rest and (name := start + rest[1]) in names]
    if found:
        paired.add(path[1])
        getters[path] = found[0]
        _taps.tap(function, functools.partial(_ask_getter, path, found[0]), True)
    else:
        _taps.tap(function, functools.partial(_search, path, set()), False)


def _ask_getter(path: Path, getter: Any, /, *args: Any, **kwargs: Any) -> Any:
    if importing.is_under_way():
        return _pass
    try:
        first = None if path in readers else [getter()]
    except Exception:
        return None

    def after(_: object) -> None:
        for spell in _as_one, _as_several, _as_keywords:
            with contextlib.suppress(Exception):
                values, named = spell(getter())
                if first and values == args and named | kwargs == named:
                    last[path] = spell(first[0])
                    readers[path] = functools.partial(lambda spell: spell(getter()), spell)
                    return

    return first and after


def _as_one(value: Any) -> Arguments:
    return (value,), {}


def _as_several(value: Any) -> Arguments:
    return tuple(value), {}


def _as_keywords(value: Any) -> Arguments:
    return (), dict(value)


def _pass(_: object) -> None:
    pass


def _search(path: Path, tried: set[Any], /, *args: Any, **kwargs: Any) -> Any:
    if len(args) != 1 or kwargs or type(value := args[0]) not in _FORMATS:
        return None
    if path in readers:
        return lambda _: _confirm(path, value)
    is_main = threading.current_thread() is threading.main_thread()
    if value in tried or importing.is_under_way() or not is_main:
        return _pass
    if len(tried) >= _LOOKS:
        return None
    tried.add(value)
    variables = surveys.variables_of({path[0].partition(".")[0]})
    before = _survey.copy(spans := surveys.with_blocks(variables, depth=1))

    def after(result: object) -> None:
        changed = words.changed(spans, before)
        changed = [word for word in changed if not words.may_be_address(word.new)]
        for word in changed if len(changed) <= _MOST_WORDS else ():
            is_block = word.span not in surveys.unpack(variables)
            for form, offset in _fields(value, word.old, word.new):
                old = _field(word.old, form, offset, type(value))
                if result is None or (type(result) is type(old) and result == old):
                    last[path] = _as_one(old)
                    field = form, offset, type(value)
                    readers[path] = functools.partial(_read, path, word, is_block, *field)
                    return
        if result is not None:  # It computes.
            tried.update(map(str, range(_LOOKS)))
            tried.discard(value)

    return after


def _fields(value: Any, old: int, new: int) -> list[tuple[str, int]]:
    """Return the format and offset of each part of a word that has taken on a value."""
    forms, cls = _FORMATS[type(value)].split(), type(value)
    parts = [(form, at) for form in forms for at in range(0, 8, struct.calcsize(form))]
    return [p for p in parts if _field(old, *p, cls) != _field(new, *p, cls) == value]


def _field(word: int, form: str, offset: int, cls: type) -> Any:
    return cls(struct.unpack_from(form, array("Q", [word]), offset)[0])


def _read(path: Path, word: words.Word, is_block: bool, *field: Any) -> Arguments:
    if is_block and _survey.has_gone(*word.span):
        return last[path]
    return _as_one(_field(words.at(word.address).value, *field))


def _confirm(path: Path, value: Any) -> None:
    """A function that adds its argument to a word passes for a setter once."""
    if path in readers and readers[path]() != _as_one(value):
        del readers[path]
