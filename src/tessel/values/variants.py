"""A task's `options` attribute.

A task travels as its plain function, and the attribute is no part of that, so that it is in no
fingerprint. A worker gives the function one of its own: inside a task, options do nothing.
"""

import functools
import inspect
import weakref
from collections.abc import Callable
from types import CodeType
from typing import Any, NamedTuple

#: Of code that does its work after the call.
LAZY = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


class TaskNote(NamedTuple):
    #: Returns the parameters whose objects it may write, and whether any other is a path.
    modes: Callable[[], tuple[tuple[str, ...], bool]]
    is_stateless: bool  #: All tasks with this code are.


#: The code of each function that has been made a task.
task_code: "weakref.WeakKeyDictionary[CodeType, TaskNote]" = weakref.WeakKeyDictionary()
#: In a worker: the catalog's keys for that code.
task_bodies: set[str] = set()


class Variants:
    def __init__(self, make: Callable[..., Any]) -> None:
        self._make = make

    def __call__(self, /, **options: Any) -> Any:
        """Return the task with some of `@task`'s options changed."""
        return self._make(**options)


Variants.__call__.__qualname__ = "options"  # For Python's own errors.


def note_task(function: Any, note: TaskNote) -> None:
    if isinstance(code := getattr(function, "__code__", None), CodeType):
        is_stateless = note.is_stateless and task_code.get(code, note).is_stateless
        task_code[code] = note._replace(is_stateless=is_stateless)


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
