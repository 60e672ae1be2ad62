"""What rewritten code calls, so that no library ever sees a future or a trapped object.

The user's own functions, tasks, and built-ins that only move things about get their arguments as
they are. Before any other call, everything inside the arguments is synced. Either way the call is
made from the user's frame, which matters to `warnings`, `logging` and `eval`: `callee` gives a
function that only prepares the call, and the rewritten code then calls what `finish` returns.
"""

import contextlib
import functools
import heapq
import itertools
import math
import operator
import sys
import types
from collections import deque
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from tessel.script import native
from tessel.script._calling import calling_frame, code_of, make_finish
from tessel.script._passing import passing_classes, passing_functions, passing_to_callers
from tessel.script.forwarding import ARITHMETIC
from tessel.script.future import Future, is_settled, value_of
from tessel.script.gating import loader, text
from tessel.script.gating.callees import (
    is_compiled,
    keeps_futures,
    may_open_files,
    package_of,
    passes_futures,
)
from tessel.script.gating.rewrite import NAME, look_up
from tessel.values import hooks, patches
from tessel.values.by_class import ByClass
from tessel.values.nodes import ATOMS

if TYPE_CHECKING:
    from tessel.script.files import Files
    from tessel.script.waits import Waiter

__tessel__ = None  # What the user's generators yield to this module need not be synced.
_waiter: "Waiter | None" = None
_files: "Files | None" = None

#: These look at their first two arguments, and at nothing inside them.
_SHALLOW = frozenset(map(id, (isinstance, hasattr, getattr, setattr, callable, id)))
_SHALLOW_RELEASING = frozenset(map(id, (type, vars, super)))
_EVALUATORS = frozenset(map(id, (eval, exec)))
#: These give their other arguments to their first.
_APPLIERS = frozenset(map(id, (map, itertools.starmap, functools.reduce, functools.partial)))
#: These take all of an iterator before they do anything that a script could see.
_EXHAUSTING = frozenset(map(id, (sum, min, max, sorted, math.fsum, math.prod)))
_ITERATORS = frozenset(
    {map, filter, zip, enumerate, reversed, itertools.chain, itertools.islice}
    | {type(iter([])), type(iter(())), type(reversed([]))}
)
#: These want an iterator itself, and not its items.
_ASKING_OF_ITERATORS = frozenset({"copy", "contextlib", "inspect", "_operator"})
_MAY_HOLD_FUTURES = frozenset({Future, list, tuple, dict})
_SEQUENCES = frozenset({list, tuple})
#: Special methods whose result must have an exact type.
_CONVERSIONS = frozenset(
    f"__{name}__"
    for name in (
        "bool",
        "bytes",
        "complex",
        "float",
        "format",
        "hash",
        "index",
        "int",
        "repr",
        "str",
    )
) | {"__array__", "__fspath__"}
_CACHING = {
    maker.__code__ for maker in (functools.cache, functools.lru_cache, functools.lru_cache())
}
_LOOK_AHEAD = 65536
_FUNCTION, _BUILTIN = types.FunctionType, types.BuiltinFunctionType
#: Arguments whose futures, or rewritten code, only turn up later.
_LATE = _ITERATORS | {types.GeneratorType, _FUNCTION, type}
_Gate = Callable[[Any], Any]
_all_atoms = ATOMS.issuperset
_partial, _trap_classes = functools.partial, native.real_types


class _PreparedCall(functools.partial):  # type: ignore[type-arg]
    __slots__ = ()


def open_for(waiter: "Waiter", files: "Files") -> None:
    global _waiter, _files
    _waiter, _files = waiter, files


def _unless_class(passes: Callable[[type], bool]) -> Callable[[_Gate], _Gate]:
    """Return a decorator that has instances of some classes come back as they are."""
    return _partial(passing_classes, ByClass(passes))


known = _unless_class(lambda cls: cls is not Future)(value_of)


@_unless_class(lambda cls: cls is not Future and cls not in _trap_classes)
def value(item: Any) -> Any:
    if type(item) is Future:
        item = value_of(item)
    if type(item) in _trap_classes and _waiter is not None:
        _waiter.release([item])
    return item


def beside(left: Any, right: Any) -> Any:
    """Return an operator's right operand, so that a library on either side gets no futures."""
    if type(right) in ATOMS:
        return right
    right = value(right)
    if type(right) in _SEQUENCES:
        return right if _joins(left) or not _holds_futures(right) else deep(right)
    if type(left) in _SEQUENCES and not _joins(right) and _holds_futures(left):
        return _Reflected(right)
    return right


def leading(left: Any) -> Any:
    """Return a left operand that is not a name, and so cannot be looked at again."""
    return _List(left) if type(left) in _SEQUENCES and _holds_futures(left) else left


@_unless_class(ATOMS.__contains__)
def compared(item: Any) -> Any:
    """Return an operand of `==` or `<`."""
    item = value(item)
    return deep(item) if type(item) in _SEQUENCES and _holds_futures(item) else item


def changing(item: Any) -> Any:
    """Pass on a function that changes a library's setting, or what may be the owner of one."""
    if type(item) is types.ModuleType or not keeps_futures[type(item)]:
        hooks.state_changed()
        patches.watch_mock()
    return item


def beside_text(left: str, right: Any) -> Any:
    """The same, where the left operand is not a name. It is looked up again only if need be."""
    if type(right) in ATOMS:
        return right
    right = value(right)
    if type(right) not in _SEQUENCES or not _holds_futures(right):
        return right
    return right if _joins(look_up(left, sys._getframe(1))) else deep(right)


def _holds_futures(items: Any) -> bool:
    return not _MAY_HOLD_FUTURES.isdisjoint(map(type, items))


def _joins(item: Any) -> bool:
    """Say whether an operator of this object only moves the items of a list about."""
    cls = type(item)
    return cls is int or cls is tuple or (cls is not Future and keeps_futures[cls])


def patching(owner: Any, name: str) -> Any:
    if owner is sys and name == "stdout":
        hooks.before_redirect()
    patches.note(owner, name)
    return owner


def filling(owner: Any, name: str) -> Any:
    patches.note_contents(owner, name)
    return owner


@_unless_class(lambda cls: cls not in (dict, list, set))
def filling_imported(table: Any) -> Any:
    patches.note_table(table)
    return table


def first(result: Any, _: Any) -> Any:
    return result


def before_resize(item: Any) -> None:
    """`ndarray.resize` refuses an array that anything else refers to."""
    if _waiter is not None and native.real_type(item).__name__ == "ndarray":
        _waiter.aliases.forget(value(item))


def haystack(items: Any) -> Any:
    """`in` tries identity first, so a synced future must give way to its value."""
    if type(items) in (list, tuple) and Future in map(type, items):
        return map(known, items)
    return items


def deep(item: Any) -> Any:
    if type(item) in ATOMS or _waiter is None:
        return item
    return _waiter.sync(item, paths=False)


@_partial(passing_functions, NAME)
def callee(function: Any) -> Any:
    cls = type(function)
    if cls is not _FUNCTION and (passes_futures(function, cls) or not callable(function)):
        return _EXACTING.get(id(function), function)
    return _partial(_prepare, function)


#: These move futures about, but refuse a stand-in for their list or their limits.
_EXACTING = {
    id(heapq.heappush): lambda heap, item, /: heapq.heappush(value(heap), item),
    id(heapq.heappop): lambda heap, /: heapq.heappop(value(heap)),
    id(deque): lambda iterable=(), maxlen=None: deque(iterable, known(maxlen)),
    id(itertools.islice): lambda items, /, *limits: itertools.islice(items, *map(known, limits)),
}


#: Returns a prepared call as it is, and for any other result a function that gives it.
finish = make_finish(_PreparedCall)


def sorting(function: Any) -> Any:
    """Stand in for `callee` where the function is named `sort`, and may give items to a key."""
    if type(function) is not _BUILTIN or not isinstance(items := function.__self__, list):
        return callee(function)
    return lambda *args, **kwargs: _prepare(type(items).sort, items, *args, **kwargs)


def decorator(function: Any) -> Any:
    if package_of(function) in ("xarray", "pandas"):  # It may register an accessor.
        hooks.state_changed()
    if package_of(function) == "numba":
        return lambda decorated: function(loader.restore(decorated))
    if type(function) is _FUNCTION and function.__code__ in _CACHING:
        from tessel.values import caches

        return _partial(caches.decorate, function)
    return function


@_unless_class(lambda cls: cls not in _MAY_HOLD_FUTURES)
@_partial(passing_to_callers, NAME)
def returned(item: Any) -> Any:
    """Sync what a function returns or yields if it goes to a library, or to Python itself."""
    frame = calling_frame()
    is_callback = (caller := frame.f_back) is not None and NAME not in caller.f_globals
    if is_callback or (type(item) is Future and code_of(frame).co_name in _CONVERSIONS):
        return deep(item)
    return item


def operand(left: Any) -> Any:
    """Return the left operand of a list display, whose items a library must get as values."""
    left = known(left)
    return left if type(left) in (list, tuple, str, int) else _Operand(left)


class _Operand:
    def __init__(self, left: Any) -> None:
        self.left = left


class _List(_Operand):
    pass


class _Reflected:
    def __init__(self, right: Any) -> None:
        self.right = right


def _synced_left(operation: Any) -> Any:
    return lambda self, left: operation(deep(left), self.right)


def _synced_unless_joined(operation: Any) -> Any:
    return lambda self, right: operation(self.left if _joins(right) else deep(self.left), right)


def _synced(operation: Any) -> Any:
    return lambda self, right: operation(self.left, deep(right))


for _name in ARITHMETIC:
    _operation = getattr(operator, f"__{_name}__")
    setattr(_Operand, f"__{_name}__", _synced(_operation))
    setattr(_List, f"__{_name}__", _synced_unless_joined(_operation))
    setattr(_Reflected, f"__r{_name}__", _synced_left(_operation))


@_unless_class(keeps_futures.__getitem__)
def target(container: Any) -> Any:
    return _Store(container)


class _Store:
    """Syncs what is assigned to an item or attribute of a library's object."""

    __slots__ = ("container",)
    container: Any

    def __init__(self, container: object) -> None:
        _set_container(self, container)

    def __setitem__(self, key: object, item: Any) -> None:
        is_pending = type(item) is Future and not is_settled(item)
        if (
            is_pending
            and _waiter
            and _waiter.caller.assign(self.container, key, item, sys._getframe(1))
        ):
            return
        self.container[key] = deep(item)

    def __setattr__(self, name: str, item: object) -> None:
        setattr(self.container, name, deep(item))


_set_container = vars(_Store)["container"].__set__


def _prepare(function: Any, /, *args: Any, **kwargs: Any) -> _PreparedCall:
    key = id(function)
    values = (*args, *kwargs.values()) if kwargs else args
    if key in _SHALLOW and args:
        args = (*map(known, args[:2]), *args[2:])
        if function is setattr and len(args) > 1:
            patches.note(args[0], args[1])
    elif function is contextlib.redirect_stdout:
        hooks.before_redirect()
        args = tuple(map(known, args))
    elif key in _SHALLOW_RELEASING:
        args = tuple(map(value, args))
    elif key in _EVALUATORS and args and not kwargs and (code := _gated_text(function, args)):
        args = (code, *args[1:])
    elif not (key in _APPLIERS and args and passes_futures(args[0], type(args[0]))):
        paths = _files is not None and _files.active and may_open_files(function)
        if paths or not _all_atoms(map(type, values)):
            if _waiter is not None:
                values = _waiter.sync(values, paths=paths)
            if not _LATE.isdisjoint(map(type, values)):
                values = tuple(_wrap(function, item) for item in values)
            args = values[: len(args)]
            if kwargs:
                kwargs = dict(zip(kwargs, values[len(args) :], strict=True))
    return _PreparedCall(function, *args, **kwargs)


def _gated_text(function: Any, args: tuple[Any, ...]) -> types.CodeType | None:
    return text.with_gate(function, tuple(map(value, args)), sys._getframe(2))


def compiling(function: Any) -> Any:
    """Stand in for `callee` where the function is named `compile`, to keep the text."""
    if function is not compile:
        return callee(function)
    flags = sys._getframe(1).f_code.co_flags

    def compile_and_note(*args: Any, **kwargs: Any) -> Any:
        return text.compile_and_note(flags, *deep(args), **deep(kwargs))

    return compile_and_note


def running(function: Any) -> Any:
    """The same for `runpy`, whose code has no gate, and may import the user's modules."""
    if package_of(function) == "runpy":
        for module in loader.users_modules():
            names = vars(module)
            deep([item for name, item in names.items() if not name.startswith("__")])
            names.update(
                {name: known(item) for name, item in names.items() if type(item) is Future}
            )
    return callee(function)


def querying(function: Any) -> Any:
    """The same for `query` and its like, which look for variables in the caller's frame."""
    if package_of(function) not in ("pandas", "numexpr"):
        return callee(function)

    def prepare(*args: Any, **kwargs: Any) -> _PreparedCall:
        if args and type(expression := known(args[0])) is str and "local_dict" not in kwargs:
            kwargs["local_dict"] = text.variables_in(expression, sys._getframe(1))
        return _prepare(function, *args, **kwargs)

    return prepare


def _wrap(function: Any, item: Any) -> Any:
    cls = type(item)
    if cls is _FUNCTION or cls is type:
        return loader.restore(item) if package_of(function) == "numba" else item
    # A generator with a name of its own may be a coroutine, whose identity matters.
    if cls in _ITERATORS or (
        cls is types.GeneratorType and (item.__name__ == "<genexpr>" or is_compiled(function))
    ):
        if package_of(function) in _ASKING_OF_ITERATORS:
            return item
        exhausts = id(function) in _EXHAUSTING or getattr(function, "__name__", "") == "join"
        return _looking_ahead(item) if exhausts else map(deep, item)
    return item


def _looking_ahead(items: Iterator[Any]) -> Iterator[Any]:
    """Yield values, but let a run of calls start together before waiting for the first."""
    run: list[Any] = []
    for item in items:
        if not run and type(item) in ATOMS:
            yield item
            continue
        is_pending = type(item) is Future and not is_settled(item)
        run.append(item)
        del item
        # Only a future that nothing else names is sure not to be written by a later call.
        if not is_pending or sys.getrefcount(run[-1]) > 2 or len(run) >= _LOOK_AHEAD:
            yield from deep(run)
            run = []
    yield from deep(run)
