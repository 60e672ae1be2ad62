"""Dask distributed, with one single-thread process a slot. The variants are in `VARIANTS`."""

import itertools
import os
import subprocess
import sys
from collections.abc import Sequence
from typing import Any

import dask
from dask.task_spec import Task, TaskRef
from distributed import Client
from peer import LOOPBACK, NODES, SLOTS, SLOTS_PER_NODE, Function, Handle, Peer

PORT = 8786  # Always free: each run has its own network namespace.
NO_DASHBOARD = ("--no-dashboard", "--dashboard-address", f"{LOOPBACK}:0")
# Documented settings that cut the cost of small tasks: no scheduler-side queuing, no profiler.
TUNING = {
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf",
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
}


def _launch(*args: str) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-m", "dask", *args, "--host", LOOPBACK, *NO_DASHBOARD]
    return subprocess.Popen(command, env=os.environ | TUNING)


class DaskFutures(Peer):
    """`client.submit` and `client.map`, with the scheduler in a process of its own."""

    control_processes: tuple[str, ...] = ("dask scheduler",)
    pure = False  # Skips hashing the arguments.

    def __init__(self) -> None:
        address = f"tcp://{LOOPBACK}:{PORT}"
        worker = ("worker", address, f"--nworkers={SLOTS_PER_NODE}", "--nthreads=1")
        self._processes = [_launch("scheduler", f"--port={PORT}")]
        self._processes += [_launch(*worker, "--memory-limit=6GiB") for _ in range(NODES)]
        self.client = Client(address)
        self.client.wait_for_workers(SLOTS)

    def submit(self, function: Function, *args: Any) -> Handle:
        return self.client.submit(function, *args, pure=self.pure)

    def map(self, function: Function, items: Sequence[Any]) -> list[Handle]:
        return list(self.client.map(function, items, pure=self.pure))

    def gather(self, handles: list[Handle]) -> list[Any]:
        return list(self.client.gather(handles))

    def broadcast(self, function: Function, array: Any, count: int) -> list[Handle]:
        # Letting the workers fetch it was faster here than `broadcast=True`.
        shared = self.client.scatter(array, direct=True, hash=False)
        return [self.submit(function, shared, i) for i in range(count)]

    def close(self) -> None:
        self.client.shutdown()
        for process in self._processes:
            process.wait()


class DaskLocal(DaskFutures):
    """What a first script gets: a LocalCluster, whose scheduler shares the driver's process."""

    control_processes = ()
    pure = True  # Dask's default.

    def __init__(self) -> None:
        self.client = Client(
            n_workers=SLOTS,
            threads_per_worker=1,
            host=LOOPBACK,
            dashboard_address=f"{LOOPBACK}:0",
            scheduler_kwargs={"dashboard": False},
        )

    def close(self) -> None:
        self.client.close()


class DaskDelayed(DaskFutures):
    """`dask.delayed`: nothing runs before `gather`."""

    map = Peer.map

    def submit(self, function: Function, *args: Any) -> Handle:
        return dask.delayed(function)(*args)

    def gather(self, handles: list[Handle]) -> list[Any]:
        return list(dask.compute(*handles))


class DaskGraph(DaskFutures):
    """A hand-built task graph sent in one message: nothing runs before `gather`."""

    map = Peer.map

    def __init__(self) -> None:
        super().__init__()
        self._graph: dict[tuple[str, int], Task] = {}
        self._ids = itertools.count()

    def submit(self, function: Function, *args: Any) -> Handle:
        key = (function.__name__, next(self._ids))
        self._graph[key] = Task(key, function, *args)
        return TaskRef(key)

    def gather(self, handles: list[Handle]) -> list[Any]:
        graph, self._graph = self._graph, {}
        return list(self.client.get(graph, [handle.key for handle in handles]))


VARIANTS: dict[str, type[DaskFutures]] = {
    "futures": DaskFutures,
    "local": DaskLocal,
    "delayed": DaskDelayed,
    "graph": DaskGraph,
}


def start(_shape: str, variant: str) -> Peer:
    return VARIANTS[variant]()
