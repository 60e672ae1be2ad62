"""What a cached function's result may have been made from, as far as its code can say."""

import dis
import functools
import gc
import inspect
import itertools
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tessel.cpython.bytecode import summarize
from tessel.cpython.instances import own_dict
from tessel.values import hooks
from tessel.values.modules import is_user_class, is_user_file, is_user_module
from tessel.values.nodes import ATOMS

_WRAPPED = "__wrapped__", "__func__", "func", "fget"  #: Where a wrapper keeps its function.
_DESCRIPTORS = property, classmethod, functools.cached_property
_LOADS = "LOAD_ATTR", "LOAD_METHOD"


def of(function: Any, owner: object = None, *others: object) -> Iterator[Any]:
    """Yield the data that it names, itself or through the user's other functions and classes.

    `owner` is its first argument, of which it may take only some fields.
    """
    unvisited: list[Any] = [function, *others]
    seen, words = dict[int, Any](), set[str]()
    members: list[tuple[str, Any]] = []  # Of the classes met, until some code names them.
    if owner is not None:
        unvisited += type(owner), *_fields(function, owner, set())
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
            elif (inner := _inside(item)) is not item:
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


def _inside(item: Any) -> Any:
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
            inside = map(vars(value).get, sorted(summary.words & vars(value).keys()))
            yield from (each for each in inside if type(each) in ATOMS or is_user_module(value))
        elif value is not None:
            yield value


def _fields(method: Any, owner: object, seen: set[str]) -> Iterator[Any]:
    """Yield what a method takes from its object, which is all if it passes that on."""
    if type(method) is not FunctionType or not (fields := own_dict(owner)):
        yield owner
        return
    for name in _attributes_taken(hooks.original_code(method.__code__)):
        for each in [] if name in seen else [name] if name else [*fields]:
            seen.update((name, each))
            member = inspect.getattr_static(type(owner), each, None)
            if each in fields and not isinstance(member, functools.cached_property):
                yield fields[each]
            elif name and hasattr(member, "__get__"):
                yield from _fields(_inside(member), owner, seen)


@functools.cache
def _attributes_taken(code: CodeType) -> list[str]:
    """Return those of its first parameter. Any other use of that is the empty name."""
    if not code.co_argcount or (first := code.co_varnames[0]) in code.co_cellvars:
        return [""]
    found = []
    for step, after in itertools.pairwise(dis.get_instructions(code)):
        if "FAST" in step.opname:
            *others, last = step.argval if type(step.argval) is tuple else [step.argval]
            found += [""] * (first in others)
            found += [after.argval if after.opname in _LOADS else ""] * (last == first)
    return [""] if "super" in code.co_names else found
