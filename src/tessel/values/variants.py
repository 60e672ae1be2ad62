"""A task's `options` attribute.

A task travels as its plain function, and the attribute is no part of that, so that it is in no
fingerprint. A worker gives the function one of its own: a task inside a task runs inline.
"""

import functools
import inspect
import weakref
from collections.abc import Callable
from types import CodeType
from typing import Any

#: Of code that does its work after the call.
LAZY = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
#: The code of each function that has been made a task.
task_code: "weakref.WeakSet[CodeType]" = weakref.WeakSet()
#: In a worker: the catalog's keys for that code.
task_bodies: set[str] = set()


class Variants:
    def __init__(self, make: Callable[..., Any]) -> None:
        self._make = make

    def __call__(self, /, **options: Any) -> Any:
        """Return the task with some of `@task`'s options changed."""
        return self._make(**options)


Variants.__call__.__qualname__ = "options"  # For Python's own errors.


def note_task(function: Any) -> None:
    if isinstance(code := getattr(function, "__code__", None), CodeType):
        task_code.add(code)


def attach(function: Any, make: Callable[..., Any]) -> None:
    """An attribute of that name which the user has set stays."""
    names = getattr(function, "__dict__", None)
    if type(names) is dict and ("options" not in names or type(names["options"]) is Variants):
        names["options"] = Variants(make)


def run_inline(function: Any) -> Any:
    """Return the function, with `options` that change nothing."""
    attach(function, functools.partial(_itself, function))
    return function


def _itself(function: Any, /, **options: Any) -> Any:
    return function
