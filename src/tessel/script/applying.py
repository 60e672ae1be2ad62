"""pandas' `apply` and `map`, when what they are given only calls a task.

They make the same calls whatever comes back, but need real values to build their result. So the
method runs twice: once to make the calls, and once to be handed their values in turn.
For a function that is not recognized here, each call waits, which costs only time.
"""

import ast
import contextlib
import types
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.script import mapping
from tessel.usercode.gating import sources

if TYPE_CHECKING:
    from tessel.script.mapper import Mapper

__tessel__ = None  # What a lambda returns to this module need not be synced.
_METHODS = {
    *("Series.apply", "Series.map", "DataFrame.apply", "DataFrame.map"),
    *("GroupBy.apply", "SeriesGroupBy.apply"),
}
#: With one of these, pandas may look at a result before it makes the next call.
_OTHER_WAYS = {"by_row", "engine", "engine_kwargs", "raw", "result_type"}


def is_applier(function: Any) -> bool:
    return (
        type(function) is types.FunctionType
        and function.__qualname__ in _METHODS
        and function.__module__.startswith("pandas.")
    )


def is_of_a_task(method: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> bool:
    if type(method) is not types.MethodType or not is_applier(method.__func__):
        return False
    table: Any = method.__self__
    table = table.obj if "GroupBy" in method.__qualname__ else table
    return (
        len(args) in (1, 2)
        and bool(mapping.marked(args[0]) or _only_calls_a_task(args[0]))
        and _OTHER_WAYS.isdisjoint(kwargs)
        and not table.empty  # pandas then makes a trial call, and swallows any exception.
    )


def apply(
    mapper: "Mapper", method: Any, args: tuple[Any, ...], kwargs: dict[str, Any], line: FrameType
) -> Any:
    function, *rest = args
    callee = mapping.marked(function)
    results, tickets, errors = list[Any](), list[int](), list[Exception]()
    is_reused = method.__qualname__ == "DataFrame.apply"  # One Series stands for each row in turn.

    def call(item: Any, /, *more: Any, **named: Any) -> None:
        item = item.copy(deep=False) if is_reused else item
        try:
            with mapper.noting(tickets, line):
                if callee is None:
                    results.append(function(item, *more, **named))
                else:
                    given = callee._replace(kwargs=callee.kwargs | named)
                    results.append(mapper.call(given, (item, *more), line))
        except Exception as error:
            errors.append(error)
            raise

    with mapper.grouping(tickets):
        with contextlib.suppress(Exception):  # If pandas' own is not due to the Nones, it recurs.
            method(call, *rest, **kwargs)
        values = iter(mapper.wait(results, tickets))
    if errors:
        raise errors[0]
    return method(lambda *_, **__: next(values), *rest, **kwargs)


def _only_calls_a_task(function: Any) -> bool:
    """Say whether it is like `lambda row: run(row.a, row.b)`."""
    if type(function) is not types.FunctionType or function.__name__ != "<lambda>":
        return False
    code = function.__code__
    names = dict(function.__globals__)
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is empty.
            names[name] = cell.cell_contents
    bodies = _lambdas(code.co_filename).get(code.co_firstlineno, [])
    return bool(bodies) and all(
        isinstance(body, ast.Call)
        and isinstance(body.func, ast.Name)
        and body.func.id not in code.co_varnames
        and mapping.marked(names.get(body.func.id))
        for body in bodies
    )


@sources.of_recent_text
def _lambdas(file: str) -> dict[int, list[ast.expr]]:
    """Return their bodies by line."""
    found: dict[int, list[ast.expr]] = {}
    for node in ast.walk(sources.tree_of(file)):
        if isinstance(node, ast.Lambda):
            found.setdefault(node.lineno, []).append(node.body)
    return found
