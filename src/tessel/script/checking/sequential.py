"""`tessel run --sequential`: every task runs where it is called, with the threads it would get."""

import contextlib
import json
import os
import sys
import time
from collections.abc import Iterator
from types import FrameType
from typing import Any

from threadpoolctl import ThreadpoolController

from tessel.launch.resources import peak_memory
from tessel.script.checking.unfinished import join_unfinished, leave_unfinished
from tessel.script.engine import Engine
from tessel.script.start.options import RunOptions
from tessel.script.tasks import Task
from tessel.values.origin import THREAD_VARIABLES


class Sequential(Engine):
    def __init__(self, options: RunOptions) -> None:
        self.in_task = False
        self._report_path = options.report and options.report.absolute()
        self._started, self._calls = time.perf_counter(), 0
        self._modules, self._pools = 0, ThreadpoolController()
        join_unfinished(options)

    def call(
        self, task: Task, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        if self.in_task:
            return task.function(*args, **kwargs)
        self._calls += 1
        self.in_task = True
        try:
            with self._threads(task.options.cores):
                return self.run(task, args, kwargs, caller)
        finally:
            self.in_task = False

    def run(
        self, task: Task, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        return task.function(*args, **kwargs)

    def finish(self, error: BaseException | None) -> BaseException | None:
        if self._report_path:
            seconds = time.perf_counter() - self._started
            figures = {
                "submitted": self._calls,
                "executed": self._calls,
                "skipped": 0,
                "seconds": seconds,
                "submit_seconds": seconds,
                "master_peak_bytes": peak_memory(),
                "stored_peak_bytes": 0,
            }
            self._report_path.write_text(json.dumps(figures, indent=2) + "\n")
        return leave_unfinished(error)

    @contextlib.contextmanager
    def _threads(self, cores: int) -> Iterator[None]:
        if self._modules != len(sys.modules):  # Looking for math libraries takes a millisecond.
            self._modules, self._pools = len(sys.modules), ThreadpoolController()
        before = {name: os.environ.get(name) for name in THREAD_VARIABLES}
        os.environ.update(dict.fromkeys(before, str(cores)))
        try:
            with self._pools.limit(limits=cores):
                yield
        finally:
            for name, value in before.items():
                if value is None:
                    os.environ.pop(name, None)
                else:
                    os.environ[name] = value
