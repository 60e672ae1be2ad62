"""A wait for the node's own disk is not the task's time. A wait for any other is."""

import asyncio
import os
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tessel.node.stopwatch import Sample, Stopwatch
from tessel.node.workers import WorkerPool, _Worker


@pytest.mark.parametrize(
    ("state", "is_stalled", "times_out"),
    [("D", True, False), ("D", False, True), ("S", True, True)],
)
def test_only_a_wait_for_the_nodes_disk_is_free(
    tmp_path, monkeypatch, state, is_stalled, times_out
):
    thaw = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: is_stalled and thaw.wait())

    async def watch_for_ten_timeouts():
        pool = WorkerPool(Mock(), tmp_path)
        pool.close()
        pool._pipes, pool._kill_task = [SimpleNamespace(stalled_seconds=0.0)], Mock()
        worker, watch = _Worker(0), Stopwatch(20)
        worker.read_gauge = Mock()
        for second in range(200):
            sampler = Mock(take=Mock(return_value=Sample(second, state, 1.0, 0.0)))
            pool._watch_time(worker, 20, watch, sampler)
            pool._stop_watching(worker)
            if not is_stalled:
                pool._disk._thread.join()
        return pool._kill_task.called

    try:
        assert asyncio.run(watch_for_ten_timeouts()) == times_out
    finally:
        thaw.set()


def test_a_disk_that_is_only_slow_costs_a_task_just_its_time_on_a_core():
    watch = Stopwatch(20)
    for second in range(101):
        watch.look(Sample(second, "D", second / 100, 0.0, is_hung=False))
    assert watch.seconds == pytest.approx(1.0)
