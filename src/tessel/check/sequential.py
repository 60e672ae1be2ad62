"""`tessel run --sequential`: every task runs where it is called, with the threads it would get."""

import contextlib
import json
import os
import socket
import sys
import time
from collections.abc import Iterator
from types import FrameType
from typing import Any

from tessel.check.gpus import Gpus
from tessel.check.unfinished import join_unfinished, leave_unfinished
from tessel.client.options import RunOptions
from tessel.launch.resources import peak_memory
from tessel.script.engine import Engine
from tessel.script.tasks import Options, Task
from tessel.values import allocation, origin, setup, threads


class Sequential(Engine):
    def __init__(self, options: RunOptions) -> None:
        self.in_task = False
        self._report_path = options.report and options.report.absolute()
        self._started, self._calls = time.perf_counter(), 0
        self._modules, self._pools = 0, threads.loaded_pools()
        self._gpus = Gpus()
        join_unfinished(options)

    def call(
        self, task: Task, args: tuple[Any, ...], kwargs: dict[str, Any], caller: FrameType
    ) -> Any:
        if self.in_task:
            return task.function(*args, **kwargs)
        self._calls += 1
        self.in_task = True
        has_gpus = task.options.gpus is not None
        gpus = self._gpus.granted(task, caller) if has_gpus else contextlib.nullcontext()
        try:
            with gpus, self._resources(task.options):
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
        return leave_unfinished(self._gpus.refusal or error)

    @contextlib.contextmanager
    def _resources(self, options: Options) -> Iterator[None]:
        if self._modules != len(sys.modules):  # Looking for math libraries takes a millisecond.
            self._modules, self._pools = len(sys.modules), threads.loaded_pools()
            allocation.named.update(setup.named_variables())
        chosen, before = threads.in_force(origin.environment), dict(os.environ)
        allocation.hosts = [socket.gethostname()] * options.nodes
        during = allocation.for_task(before, options.cores)
        changed = {name for name, _ in before.items() ^ during.items()}
        _set_variables(changed, during)
        try:
            with threads.limit(self._pools, chosen, options.cores):
                yield
        finally:
            _set_variables(changed, before)
            allocation.grant, allocation.hosts = None, []


def _set_variables(names: set[str], environment: dict[str, str]) -> None:
    for name in names:
        if name in environment:
            os.environ[name] = environment[name]
        else:
            os.environ.pop(name, None)
