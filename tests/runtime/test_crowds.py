"""Real nodes that are short of memory. `test_budget.py` has the rules, `bench.crowd` the scale."""

import asyncio
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from tessel.node.budget import Budget, Charge, Footprint
from tessel.node.meter import Meter
from tests.support.clusters import running_cluster
from tests.support.scripts import EMBEDDED, SCRIPT, assert_same, run_with_oracle, write_files

MB = 2**20

OUTGROWING = """
    import os, sys, time
    import tessel

    @tessel.task
    def member(number, notes):
        def none_has_ended():
            time.sleep(0.05)
            return all(os.path.exists(f"/proc/{pid}") for pid in os.listdir(notes))

        open(f"{notes}/{os.getpid()}", "w").close()
        while len(os.listdir(notes)) < 8 and none_has_ended():
            pass  # All start while they are small,
        field = bytes([number]) * (150 * 2**20)
        while none_has_ended():
            pass  # and hold on to their memory until some worker has been ended.
        return field[-1]

    notes = tessel.untracked(sys.argv[1])
    print(tessel.sync([member(number, notes) for number in range(8)]))
"""


def test_a_node_stops_tasks_that_outgrow_it_and_they_run_again(tmp_path):
    (notes := tmp_path / "notes").mkdir()
    write_files(tmp_path / "work", {SCRIPT: OUTGROWING})
    with running_cluster(tmp_path / "cluster", slots=4, options=["--memory", "500MiB"]) as cluster:
        run = cluster.runner.run(tmp_path / "work", args=[notes])
    assert (run.status, run.stdout) == (0, f"{list(range(8))}\n"), str(run)


CHAINS = """
    import os, sys, time
    import numpy as np
    import tessel

    @tessel.task
    def step(state: tessel.ReadWrite[np.ndarray], history: tessel.WriteFile):
        time.sleep(0.05)
        state += 1
        state.tofile(history)

    @tessel.task
    def last(history: tessel.ReadFile):
        return float(np.fromfile(history)[-1])

    for turn in range(2):
        found = []
        for member in range(12):
            state = np.full(200_000, float(member))
            for year in range(4):
                step(state, "history.bin")
                found.append(last("history.bin"))
        print(sum(tessel.sync(found)), flush=True)
"""


def test_jobs_take_turns_at_a_node_that_has_room_for_one_template(tmp_path):
    runs = []
    with running_cluster(tmp_path / "cluster", slots=4, options=["--memory", "200MiB"]) as cluster:
        for job in "abc":
            write_files(tmp_path / job, {SCRIPT: CHAINS})
            runs.append(cluster.runner.start(tmp_path / job))
        for running in runs:
            with running:
                run = running.finish()
            assert (run.status, run.stdout) == (0, "384.0\n384.0\n"), str(run)


def test_the_kernel_would_end_a_worker_first_and_then_its_template(tmp_path):
    script = """
        import os, tessel

        @tessel.task
        def scores():
            template = os.getppid()
            node = open(f"/proc/{template}/stat").read().rpartition(")")[2].split()[1]
            return [int(open(f"/proc/{p}/oom_score_adj").read()) for p in (node, template, "self")]

        print(*tessel.sync(scores()))
    """
    write_files(tmp_path, {SCRIPT: script})
    own = int(Path("/proc/self/oom_score_adj").read_text())
    expected = [own, min(own + 100, 1000), min(own + 200, 1000)]
    assert list(map(int, EMBEDDED.run(tmp_path).stdout.split())) == expected


FAMILY = f"""
import os, sys
if sys.argv[1] == "with a program":
    os.posix_spawn(sys.executable, [*sys.orig_argv[:-1], "alone"], os.environ)
else:
    field = b"1" * {100 * MB}
    if sys.argv[1] == "alone" or (os.fork() and os.fork() and os.fork()):
        print(flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("family", ["alone", "with a program", "with forks that share all"])
def test_a_workers_size_counts_its_programs_and_no_page_twice(family):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}

    async def sizes(worker):
        budget = Budget(200 * MB, 1)
        budget.pools[Mock(footprint=Footprint(workers={worker: None}), spare_workers=list)] = None
        budget.review = Mock()
        meter, found = Meter(budget), []
        while len(found) < 2 or not all(each.is_known for each in meter._families.values()):
            assert len(found) < 10_000
            meter.tick(time.monotonic() + 10 * len(found))
            found.append(worker.size)
            await asyncio.sleep(0.01)
        meter.tick(time.monotonic() + 10 * len(found))
        return [*found, worker.size]

    with subprocess.Popen([sys.executable, "-c", FAMILY, family], **pipes) as process:
        process.stdout.readline()
        found = asyncio.run(sizes(Charge(process.pid)))
    assert all(100 * MB < size < 130 * MB for size in found), found


LATE_VARIABLE = """
    import os
    from tessel import sync, task

    NAMES = ["SCIPY_ARRAY_API"]

    @task
    def first():
        return 1

    @task
    def look():
        from scipy._lib import _array_api
        return str(_array_api.SCIPY_ARRAY_API)

    print(sync(first()))
    os.environ[NAMES[0]] = "1"
    print(sync(look()))
"""


def test_the_template_leaves_a_tasks_import_to_the_task(cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: LATE_VARIABLE})
    assert expected.stdout == "1\n1\n"
    assert_same(expected, actual)
