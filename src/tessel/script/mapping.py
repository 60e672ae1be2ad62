"""`tessel.map`: any callable as a task, and all its calls submitted before the first is awaited."""

import copy
import functools
import inspect
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tessel.script.tasks import Options, Task
from tessel.values.variants import LAZY

__tessel__ = None  # Code whose module has this name is the user's, or Tessel's.
_WRAPPER_DEPTH = 4
_PLACEHOLDER = getattr(functools, "Placeholder", object())


class Callee(NamedTuple):
    """A task, with the arguments that a `partial` or a bound method adds to each call."""

    task: Task
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    is_marked: bool = True  #: Whether the script made it a task.

    def with_args(self, args: tuple[Any, ...]) -> tuple[Any, ...]:
        rest = iter(args)
        return *(next(rest, each) if each is _PLACEHOLDER else each for each in self.args), *rest


def marked(function: Any) -> Callee | None:
    """Return what calling this would do, if that is only to call a task."""
    if type(function) is functools.partial and (inner := marked(function.func)):
        return Callee(inner.task, inner.with_args(function.args), inner.kwargs | function.keywords)
    if type(function) is types.MethodType and (inner := marked(function.__func__)):
        return Callee(inner.task, (*inner.args, function.__self__), inner.kwargs)
    if type(function) is types.FunctionType and function.__globals__ is Task.__init__.__globals__:
        task = inspect.getclosurevars(function).nonlocals.get("described")
        return task and Callee(task, (), {})
    return None


def as_task(function: Any) -> Callee | None:
    """Return None for what has to run in the script, as a generator does."""
    if (callee := marked(function)) is not None:
        return callee
    if not callable(function) or getattr(getattr(function, "__code__", 0), "co_flags", 0) & LAZY:
        return None
    # A library wraps the user's function before it maps it. A task in there keeps its options.
    inside = list(_wrapped(function, _WRAPPER_DEPTH))
    inner = next(filter(None, map(marked, inside)), None)
    options = inner.task.options._replace(returns=None) if inner else Options()
    if not _is_librarys_wrapper(function):
        return Callee(Task(function, options), (), {}, is_marked=False)
    names = (each.__name__ for each in (function, *inside) if hasattr(each, "__name__"))
    name = inner.task.name if inner else next(names, type(function).__name__)
    return Callee(_caller(name, options), (function,), {}, is_marked=False)


def _wrapped(function: Any, depth: int) -> Iterator[Any]:
    if type(function) is functools.partial:
        parts = [function.func, *function.args, *function.keywords.values()]
    else:
        parts = list(vars(function).values()) if _is_librarys_wrapper(function) else []
    for part in filter(_is_callable, parts) if depth else ():
        yield part
        yield from _wrapped(part, depth - 1)


def _is_callable(item: Any) -> bool:
    return callable(item) and not type(item).__module__.startswith("tessel.")  # Not a future.


def _is_librarys_wrapper(item: Any) -> bool:
    call = getattr(type(item), "__call__", None)  # noqa: B004
    is_librarys = type(call) is types.FunctionType and "__tessel__" not in call.__globals__
    return is_librarys and not isinstance(item, type) and hasattr(item, "__dict__")


@functools.cache
def _caller(name: str, options: Options) -> Task:
    task = Task(mapped, options)
    task.name = name
    return task


def mapped(function: Callable[..., Any], /, *args: Any) -> Any:
    return _fresh(function, _WRAPPER_DEPTH)(*args)


def _fresh(function: Any, depth: int) -> Any:
    """SciPy's wrappers count their calls, and expect a process pool to forget that."""
    if not depth or not _is_librarys_wrapper(function):
        return function
    function = copy.copy(function)
    vars(function).update({key: _fresh(part, depth - 1) for key, part in vars(function).items()})
    return function
