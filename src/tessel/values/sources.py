"""What a cached function's result may have been made from, as far as its code can say."""

import collections
import dis
import functools
import gc
import inspect
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tessel.cpython.bytecode import summarize
from tessel.values import hooks, reducers
from tessel.values.modules import is_user_class, is_user_file, is_user_module
from tessel.values.nodes import ATOMS

_WRAPPED = "__wrapped__", "__func__", "func", "fget"  #: Where a wrapper keeps its function.
_DESCRIPTORS = property, classmethod, functools.cached_property
_CHANCE_MODULES, _CLOCKS = {"time", "uuid", "secrets"}, {"now", "utcnow", "today"}
_NAMINGS = "LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"


def of(function: Any, owner: object = None, *others: object) -> Iterator[Any]:
    """Yield the data that it names, itself or through the user's other functions and classes.

    `owner` is its first argument, of which it may take only some fields.
    """
    return _walk({}, function, owner, *others)


def names_chance(function: Any) -> bool:
    """Say whether it, or a helper of the user's, names a clock or a source of ids."""
    seen: dict[int, Any] = {}
    collections.deque(_walk(seen, function), 0)
    for each in seen.values():
        if type(each) is FunctionType and is_user_file(each.__code__.co_filename):
            summary = summarize(hooks.original_code(each.__code__))
            named = [*map(each.__globals__.get, summary.globals)]
            modules = {name for name, *_ in summary.imports}
            modules |= {e.__name__ for e in named if type(e) is ModuleType}
            modules |= {e.__module__ for e in named if type(e) in (FunctionType, type(len))}
            if modules & _CHANCE_MODULES or summary.words & _CLOCKS:
                return True
    return False


def _walk(seen: dict[int, Any], function: Any, owner: Any = None, *others: Any) -> Iterator[Any]:
    unvisited, words = [function, *others], set[str]()
    members: list[tuple[str, Any]] = []  # Of the classes met, until some code names them.
    if owner is not None:
        unvisited += type(owner), *fields(function, owner, set())
    while unvisited:
        if (cls := type(item := unvisited.pop())) in ATOMS or hooks.is_pending(item):
            yield item
        elif id(item) not in seen and cls is not ModuleType:
            seen[id(item)] = item
            if cls is FunctionType and is_user_file(item.__code__.co_filename):
                unvisited += _named_by(item, words)
            elif issubclass(cls, type):
                bases = filter(is_user_class, item.__mro__)
                members += (pair for base in bases for pair in sorted(vars(base).items()))
            elif (inner := inside(item)) is not item:
                unvisited.append(inner)
            else:
                unvisited.append(cls)
                yield item
        if not unvisited:
            unvisited = [each for name, each in members if name in words or _is_special(name, each)]
            members = [(n, e) for n, e in members if not (n in words or _is_special(n, e))]


def _is_special(name: str, member: object) -> bool:
    is_own = isinstance(member, FunctionType) and member.__code__.co_filename != "<string>"
    return is_own and name.startswith("__")


def inside(item: Any) -> Any:
    for name in _WRAPPED if callable(item) or isinstance(item, _DESCRIPTORS) else ():
        if inspect.getattr_static(item, name, None) is not None and not is_user_class(type(item)):
            return getattr(item, name)
    return item


def _named_by(function: FunctionType, words: set[str]) -> Iterator[Any]:
    summary = summarize(hooks.original_code(function.__code__))
    words |= summary.words
    yield from gc.get_referents(*function.__closure__ or ())
    for value in map(function.__globals__.get, summary.globals):
        if type(value) is ModuleType:
            named = map(vars(value).get, sorted(summary.words & vars(value).keys()))
            yield from (each for each in named if type(each) in ATOMS or is_user_module(value))
        elif value is not None:
            yield value


def fields(method: Any, owner: object, seen: set[str]) -> Iterator[Any]:
    """Yield what a method takes from its object, which is all if it passes that on.

    The names in `seen` are left out.
    """
    own, code = reducers.attributes(owner), getattr(method, "__code__", None)
    for name in _attributes_taken(hooks.original_code(code)) if code else [""]:
        for each in [] if name in seen else [name] if name else [n for n in own if n not in seen]:
            seen.update((name, each))
            member = inspect.getattr_static(type(owner), each, None)
            if each in own and not isinstance(member, functools.cached_property):
                yield own[each]
            elif name and hasattr(member, "__get__"):
                yield from fields(inside(member), owner, seen)


@functools.cache
def _attributes_taken(code: CodeType) -> list[str]:
    """Return those of its first parameter. Any other use of that is the empty name."""
    if not code.co_argcount or (first := code.co_varnames[0]) in code.co_cellvars:
        return [""]
    found, steps = [], [*dis.get_instructions(code)]
    for before, step, after in zip(steps, steps[1:], steps[2:], strict=False):
        if "FAST" in step.opname:
            *others, last = step.argval if type(step.argval) is tuple else [step.argval]
            is_asked = before.argval in ("getattr", "hasattr") and after.opname == "LOAD_CONST"
            found += [""] * (first in others)
            found += [after.argval if is_asked or after.opname in _NAMINGS else ""] * (
                last == first
            )
    return [""] if "super" in code.co_names else found
