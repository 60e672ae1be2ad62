"""What the hooks of rewritten code do about a stand-in, so that no library ever sees one.

The user's own functions, tasks, and built-ins that only move things about get their arguments as
they are. Before any other call, everything inside the arguments is synced. `_hooks` comes here only
if it cannot rule a stand-in out, so each function must also leave plain values as they are.
"""

import contextlib
import dis
import functools
import gc
import inspect
import itertools
import sys
import tempfile
import types
import weakref
from collections.abc import Iterator
from pathlib import PurePath
from typing import TYPE_CHECKING, Any

from tessel.client.future import Future, is_settled
from tessel.client.future import value_of as known
from tessel.cpython import _stack, native
from tessel.script import applying, engine, exhausting
from tessel.script.gating import hidden, kinds, notices, originals, text
from tessel.script.lifting.path_table import ROWS
from tessel.script.lifting.paths import WAIT
from tessel.usercode.gating import _hooks
from tessel.usercode.gating._hooks import holds_stand_ins

if TYPE_CHECKING:
    from tessel.paths import Files
    from tessel.script.waits import Waiter

__tessel__ = None  # What the user's generators yield to this module need not be synced.
_waiter: "Waiter | None" = None
_files: "Files | None" = None

#: These give their other arguments to their first.
_APPLIERS = frozenset(map(id, (map, itertools.starmap, functools.reduce, functools.partial)))
#: These want an iterator itself, and not its items.
_ASKING_OF_ITERATORS = frozenset({"copy", "contextlib", "inspect", "_operator"})
#: Special methods whose result must have an exact type.
_CONVERSIONS = frozenset(
    f"__{name}__"
    for name in "array bool bytes complex float format fspath hash index int repr str".split()  # noqa: SIM905
)
#: Iterators that give what a function returns.
_CALLING = map, itertools.starmap, type(iter(int, 0))
_NESTED_ITERATORS = 32  # A script may wrap one a million times, and each time is a call.
#: The user's generators that a library was given. Compiled code has no frame to tell it by.
_lent: "weakref.WeakSet[types.GeneratorType[Any, Any, Any]]" = weakref.WeakSet()

Call = tuple[Any, tuple[Any, ...], dict[str, Any]]


def watch(files: "Files") -> None:
    """Libraries may read files before any task is called."""
    global _files
    _files = files
    _hooks.begin()


def open_for(waiter: "Waiter") -> None:
    global _waiter
    _waiter = waiter
    waiter.objects.on_trap = _hooks.note_trap


def value(item: Any) -> Any:
    item = known(item)
    if _waiter is not None and native.real_type(item) is not type(item):
        _waiter.release([item])
    return item


def deep(item: Any) -> Any:
    if not (_waiter and holds_stand_ins(item)):
        return item
    _waiter.addressed.sync(item)
    return _waiter.sync(item, paths=False)


def haystack(items: Any) -> Any:
    """`in` tries identity first, so a synced future must give way to its value."""
    items = value(items)
    has_futures = _is_sequence(items) and any(type(item) is Future for item in items)
    return map(known, items) if has_futures else items


def _is_sequence(item: Any) -> bool:
    return type(item) is list or type(item) is tuple


def pair(left: Any, right: Any) -> tuple[Any, Any]:
    """Return the operands of an operator. A list keeps its futures if they are only moved about."""
    left, right = value(left), value(right)
    return _beside(left, right), _beside(right, left)


def _beside(item: Any, other: Any) -> Any:
    is_used = _is_sequence(item) and not kinds.of_class(type(other)) & _hooks.JOINS
    return deep(item) if is_used else item


def compared(left: Any, right: Any) -> tuple[Any, Any]:
    """The same for `==` or `<`, which look inside lists."""
    left, right = (deep(item) if _is_sequence(item) else item for item in pair(left, right))
    return left, right


def beside(left: Any, right: Any) -> Any:
    """Return the right operand of an operator such as `+=`."""
    return pair(left, right)[1]


def store_item(container: Any, key: Any, item: Any) -> None:
    """Assign to an item of a library's object, or of a future."""
    is_pending = type(item) is Future and not is_settled(item)
    if is_pending and _waiter and _waiter.caller.assign(container, key, item, sys._getframe(1)):
        return
    container[key] = deep(item)


def store_attribute(owner: Any, name: str, item: Any) -> None:
    setattr(owner, name, deep(item))


def returned(item: Any) -> Any:
    """Sync what a function returns or yields if it goes to a library, or to Python itself."""
    frame = sys._getframe(1)
    is_callback = (caller := frame.f_back) is not None and not _hooks.has_gate(caller)
    if is_callback or (type(item) is Future and frame.f_code.co_name in _CONVERSIONS):
        return item if native.real_type(item) is not type(item) else deep(item)
    return item


def yielded(item: Any) -> Any:
    return deep(item) if _yields_to_library(sys._getframe(1)) else item


def delegated(items: Any) -> Any:
    """Return what to `yield from`, so that its items are treated as if each had been yielded."""
    is_suspendable = hasattr(items := iter(items), "send")
    return items if is_suspendable else (yielded(item) for item in items)


def _yields_to_library(frame: types.FrameType) -> bool:
    while not (_lent and any(each.gi_frame is frame for each in _lent)):
        if (caller := frame.f_back) is None or not _hooks.has_gate(caller):
            return caller is not None
        if not _is_delegating(caller):
            return False
        frame = caller
    return True


def _is_delegating(frame: types.FrameType) -> bool:
    if not frame.f_code.co_flags & inspect.CO_GENERATOR:
        return False
    code, at = frame.f_code.co_code, frame.f_lasti
    while dis.opname[code[at]] == "CACHE":
        at -= 2
    return dis.opname[code[at]] == "SEND"


def index(key: Any) -> Any:
    """A library looks inside a list or dict that it gets as an index."""
    return known(key) if type(key) is Future else deep(key)


def look_ahead(run: list[Any], items: Iterator[Any], consumer: Any, key: Any) -> Iterator[Any]:
    if _waiter is None:
        return itertools.chain(run, items)
    return exhausting.values(_waiter, run, items, consumer, key)


def sync_hidden(item: Any) -> None:
    """Sync what the script has put in the lists and dicts of a library's object."""
    for holder in hidden.holders(item) if _waiter else ():
        deep(holder)


def is_variable(item: Any) -> bool:
    """Say whether a local or a global of the user's running code has this very object."""
    frame = sys._getframe(1)
    return _stack.has_local(frame, item) or id(item) in map(id, [*frame.f_globals.values()])


def prepare(function: Any, values: tuple[Any, ...], names: tuple[str, ...] | None) -> Call:
    """Return the call to make in place of this one. The last values are those of `names`."""
    caller = sys._getframe(1)
    count = len(values) - len(names or ())
    if _waiter is not None and _files is not None and _files.has_pending:
        given = deep(values) if id(function) in ROWS else values
        kwargs = dict(zip(names or (), given[count:], strict=True))
        if (result := _waiter.paths.call(function, given[:count], kwargs, caller)) is not WAIT:
            return _same, (result,), {}
    if type(function) is Future:
        function = _hooks.callee[known(function)]
    else:
        values = _checked_values(function, values)
    args, kwargs = values[:count], dict(zip(names or (), values[count:], strict=True))
    if applying.is_of_a_task(function, args, kwargs):
        engine.get().sync(None)  # It may be the first call of the run.
        # A script that catches one call's exception must not find the later calls' writes.
        if _waiter is not None and _waiter.mapper.is_uncaught(caller) and not engine.is_plain():
            return _same, (applying.apply(_waiter.mapper, function, args, kwargs, caller),), {}
    if function is eval or function is exec:
        code = text.with_gate(function, args, caller) if args and not kwargs else None
        return function, (code, *args[1:]) if code else deep(args), deep(kwargs)
    if function is compile and (code := text.compile_and_note(args, kwargs, caller)):
        return _same, (code,), {}
    if function is tempfile.TemporaryDirectory and _files is not None:
        folder = _files.temporaries.make(args, kwargs, caller)
        vars(folder)["_rmtree"] = _remove_temporary  # Its `with` ends in no call that we see.
        return _same, (folder,), {}
    if id(function) in kinds.TEMPORARY and _files is not None:
        return _same, (_files.temporaries.make_lasting(function, args, kwargs),), {}
    if kinds.is_builtin(function) and function.__name__ == "resize":
        _before_resize(function, kwargs)
    if function is setattr and len(args) > 1:
        notices.patching(args[0], args[1])
    elif function is contextlib.redirect_stdout:
        notices.patching(sys, "stdout")
    elif _waiter is not None:
        _provide_for(function, args, kwargs, caller)
    return function, args, kwargs


def _before_resize(function: Any, kwargs: dict[str, Any]) -> None:
    """NumPy refuses an array that anything else refers to."""
    if kinds.package_of(function) != "numpy":
        return
    owner = function.__self__
    if _waiter is not None:
        _waiter.aliases.forget(owner)
    # From 3.14 it counts the bound method too. The others are `owner` and the user's name.
    if sys.version_info >= (3, 14) and sys.getrefcount(owner) <= 3:
        kwargs.setdefault("refcheck", False)


def _remove_temporary(path: str, **options: Any) -> None:
    if _waiter is None or _waiter.paths.remove_temporary(path, options) is WAIT:
        tempfile.TemporaryDirectory._rmtree(path, **options)  # type: ignore[attr-defined]


def _same(result: Any) -> Any:
    return result


def _checked_values(function: Any, values: tuple[Any, ...]) -> tuple[Any, ...]:
    key, changed = id(function), list(values)
    if key in kinds.SHALLOW:
        changed[kinds.SHALLOW[key]] = map(known, values[kinds.SHALLOW[key]])
    elif key in kinds.EXACTING or function is eval or function is exec:
        count = 1 if kinds.package_of(function) == "_heapq" else len(values)
        changed[:count] = map(value, values[:count])
    elif not (key in _APPLIERS and values and _hooks.callee[values[0]] is values[0]):
        paths = _files is not None and _files.active and kinds.may_open_files(function)
        if _waiter is not None and (paths or holds_stand_ins(values)):
            _waiter.addressed.sync(values)
            values = _waiter.sync(values, paths=paths)
            if kinds.may_have_compiled_part(function):
                _waiter.aliases.defaults.before_compiled_code(values)
        elif paths and _files is not None:
            lists = (item if type(item) in (list, tuple) else (item,) for item in values)
            items = itertools.chain.from_iterable(lists)
            _files.sync_many([item for item in items if issubclass(type(item), str | PurePath)])
        package = kinds.package_of(function)
        if package == "numba":
            return tuple(map(originals.restore, values))
        return values if package in _ASKING_OF_ITERATORS else tuple(map(_lend, values))
    return tuple(changed)


def _lend(item: Any, *, is_inner: bool = False) -> Any:
    """See that an iterator gives a library values, and keep it the same object if that can be.

    One that another has given may be used as a mere object, so its lists are synced in place.
    """
    if id(type(item)) not in kinds.ITERATORS:
        return item
    may_give_futures, level, seen = False, [item], set[int]()
    for _ in range(_NESTED_ITERATORS):
        below = []
        for part in level:
            if type(part) is types.GeneratorType:
                _lent.add(part)
            elif id(part) in seen:
                continue
            elif id(type(part)) in kinds.ITERATORS or _has_iterators(part):
                seen.add(id(part))
                below += (inside := gc.get_referents(part))
                may_give_futures |= type(part) in _CALLING and any(map(_may_call_tasks, inside))
            elif is_inner and type(part) is list:
                deep(part)
            else:
                may_give_futures |= holds_stand_ins(_filled(part) if type(part) is tuple else part)
        if not (level := below):
            break
    return map(_lend_inner, map(deep, item)) if may_give_futures or level else item


_lend_inner = functools.partial(_lend, is_inner=True)


def _has_iterators(item: Any) -> bool:
    if type(item) is tuple and not kinds.ITERATORS.isdisjoint(map(id, map(type, _filled(item)))):
        return True
    return type(item) in (list, tuple) and _hooks.holds_iterators(item)


def _filled(own: tuple[Any, ...]) -> list[Any]:
    """An iterator's own tuple may have empty slots, as an empty `product`'s has. Never read one."""
    return gc.get_referents(own)


def _may_call_tasks(item: Any) -> bool:
    return callable(item) and not kinds.is_builtin(item) and _hooks.callee[item] is item


def _provide_for(
    function: Any, args: tuple[Any, ...], kwargs: dict[str, Any], caller: types.FrameType
) -> None:
    """Sync what a function will get at, besides its arguments."""
    assert _waiter is not None
    package = kinds.package_of(function)
    if kinds.is_builtin(function):
        owner = function.__self__
        if function.__name__ == "sort" and isinstance(owner, list):
            deep(owner)  # A key function gets the items.
    elif package in ("pandas", "numexpr") and args and type(args[0]) is str:
        is_query = getattr(function, "__name__", None) in ("query", "eval", "evaluate")
        if is_query and "local_dict" not in kwargs:
            variables = text.variables_in(args[0], caller)
            if holds_stand_ins(variables):
                kwargs["local_dict"] = deep(variables)
