"""Errors of Tessel's own in a worker, which must not pass for the running task's."""

import sys
import traceback
from types import TracebackType

from tessel.values import errors, hooks

_OWN = sys.stdlib_module_names | {"tessel"}


class _Watching:
    """Around a hook that only watches a task. The task goes on past an error, and then fails."""

    def __enter__(self) -> None:
        pass

    def __exit__(
        self, _: object, error: BaseException | None, frames: TracebackType | None
    ) -> bool:
        is_tasks = isinstance(error, errors.TaskMisuse | RecursionError)
        if is_tasks or not (isinstance(error, Exception) and hooks.in_worker):
            return False
        modules = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_tb(frames))
        if not _OWN.issuperset(name.partition(".")[0] for name in modules):
            return False  # A signal's handler has raised it.
        errors.unsent(
            f"{error!r}\nTessel met that as it watched the task, so no handler may take it for the"
            " task's error. If the same command meets it again, call the function without @task"
        )
        return True


watching = _Watching()
