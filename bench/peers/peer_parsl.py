"""Parsl's HighThroughputExecutor, 4 worker pools x 4 workers. Variants: `plain`, `prefetch`."""

from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
import parsl
from parsl.config import Config
from parsl.data_provider.files import File
from parsl.executors import HighThroughputExecutor
from parsl.providers import LocalProvider
from peer import LOOPBACK, NODES, SLOTS_PER_NODE, Function, Handle, Peer

PREFETCH_PER_POOL = {"plain": 0, "prefetch": 64}


@cache
def _app(function: Function) -> Any:
    return parsl.python_app(function)


def _call_with_file(function: Function, file: File, i: int) -> Any:
    return function(np.load(file.filepath, mmap_mode="r"), i)


class Parsl(Peer):
    control_processes = ("interchange",)

    def __init__(self, prefetch: int) -> None:
        executor = HighThroughputExecutor(
            address=LOOPBACK,
            max_workers_per_node=SLOTS_PER_NODE,
            prefetch_capacity=prefetch,
            encrypted=False,
            provider=LocalProvider(init_blocks=NODES, min_blocks=NODES, max_blocks=NODES),
        )
        self._kernel = parsl.load(
            Config(
                executors=[executor],
                usage_tracking=0,
                initialize_logging=False,
                strategy_period=0.2,  # The pools start on the first tick; the default is 5 s.
            )
        )

    def submit(self, function: Function, *args: Any) -> Handle:
        return _app(function)(*args)

    def gather(self, handles: list[Handle]) -> list[Any]:
        return [handle.result() for handle in handles]

    def broadcast(self, function: Function, array: Any, count: int) -> list[Handle]:
        # Parsl has no object store: large inputs go through a shared file system.
        path = Path("broadcast.npy").resolve()
        np.save(path, array)
        return [self.submit(_call_with_file, function, File(path), i) for i in range(count)]

    def close(self) -> None:
        self._kernel.cleanup()


def start(_shape: str, variant: str) -> Peer:
    return Parsl(PREFETCH_PER_POOL[variant])
