"""What the script tells workers about the tasks that a task may call. See `worker.nested`."""

from collections.abc import Collection, Iterable
from typing import Any, NamedTuple

from tessel.values import hooks, variants
from tessel.values.catalog import Body, catalog


class Callee(NamedTuple):
    advice: str  #: Why its calls have to run inline, if they do.


def callees(name: str, keys: Iterable[str], words: Collection[str]) -> dict[str, tuple[Any, ...]]:
    """Describe the tasks among the definitions that the task of this name reaches."""
    tasks = set(map(hooks.original_code, variants.task_code))
    found = {}
    for key in keys:
        body = catalog.objects[key]
        if type(body) is not Body or body.code not in tasks or body.code.co_flags & variants.LAZY:
            continue
        if body.code.co_qualname != name or body.code.co_name in words:
            found[key] = tuple(Callee("To run them in parallel, take @task off their caller"))
    return found
