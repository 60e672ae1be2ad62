"""Whatever carries out the public functions in this process: a cluster session, or plain Python."""

import copy
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.values import hooks

if TYPE_CHECKING:
    from tessel.script.mapping import Callee
    from tessel.script.tasks import Task

#: None until the first use, unless the script's runner has set it.
current: "Engine | None" = None


class Engine:
    """Runs each task where it is called. Workers and forked children use this as it is."""

    def call(
        self, task: "Task", args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        return task.function(*args, **kwargs)

    def map(
        self, callee: "Callee", calls: Iterator[tuple[Any, ...]], caller: FrameType
    ) -> list[Any]:
        task, _, kwargs, _ = callee
        return [self.call(task, callee.with_args(args), dict(kwargs), caller) for args in calls]

    def sync(self, value: Any) -> Any:
        return value

    def barrier(self) -> None:
        pass

    def put(self, value: Any) -> Any:
        return copy.deepcopy(value)

    def scratch(self, name: str) -> Path:
        from tessel.paths import sequential_scratch

        return sequential_scratch(name)

    def unwind(self, error: BaseException | None) -> None:
        """The script's last line has run. Its threads and exit handlers have yet to end."""

    def finish(self, error: BaseException | None) -> BaseException | None:
        """End the run, given what the script raised. Return what to report in its place."""
        return error

    def sum_up(self) -> None:
        """The run has ended, and its error has been shown."""


def is_plain() -> bool:
    """Whether tasks run where they are called: in a worker or forked child, or after the job."""
    return type(current) is Engine


def get() -> Engine:
    global current
    if current is None:
        if hooks.in_worker:
            current = Engine()
        else:
            from tessel.script.start.hosted import start_hosted

            current = start_hosted()
    return current
