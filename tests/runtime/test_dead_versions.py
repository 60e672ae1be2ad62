"""Before a job stops for room, all that its script cannot name is freed."""

import pytest

from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

TASKS = """
import multiprocessing, os, numpy as np
from tessel import *

@task
def step(number, state=None):
    return np.full(500_000, float(number))

@task
def fill(model: ReadWrite[dict], number):
    model[0] = step(number)

@task
def first(states):
    return int(states[0][0])

@task
def blow_up(state):
    raise FloatingPointError

@task
def add(total: Accumulate[np.ndarray]):
    total += np.arange(1.0, 12_500)

@task
def leg(run: ReadWriteDir, number):
    step(number).tofile(f"{run}/restart")

total = 0
"""
LOOPS = {
    "lists that calls were given": """
states = [step(0)]
for number in range(12):
    states = [step(number, state) for state in states]
    total += sync(first(states))
    sync([first(((0,),)) for _ in range(8)])
""",
    "written objects": """
for number in range(12):
    model = {}
    fill(model, number)
    total += sync(first(model))
""",
    "cycles": """
import gc
gc.set_threshold(10**9)
for number in range(12):
    cycle = [step(number)]
    cycle.append(cycle)
    total += sync(first((cycle[0],)))
""",
    "inputs of caught failures": """
for number in range(12):
    state = step(number)
    try:
        sync(blow_up(state))
    except FloatingPointError:
        total += number
""",
    "logs of many accumulators": """
sums = [np.zeros(12_499) for week in range(22)]
for year in range(30):
    for each in sums:
        add(each)
total = int(sum(each[0] for each in sync(sums))) // 10
""",
    "folders that a pool could have read": """
os.mkdir("run")
with multiprocessing.Pool(1):
    for number in range(55, 67):
        leg("run", number)
total = int(np.fromfile("run/restart")[0])
""",
}


@pytest.mark.parametrize("loop", LOOPS)
def test_a_loop_that_makes_more_than_the_stores_hold_ends(loop, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: f"{TASKS}{LOOPS[loop]}print(total)"})
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "30MB"]) as cluster:
        outcome = cluster.runner.run(work)
    assert (outcome.status, outcome.stdout) == (0, "66\n"), str(outcome)


def test_a_resume_makes_the_synced_values_again_that_gave_way(tmp_path):
    loop = """
state = None
for number in range(12):
    total += int(sync(state := step(number, state))[0])
    state = step(0, state)
assert os.path.exists("../go"), "stop here"
"""
    write_files(work := tmp_path / "work", {SCRIPT: f"{TASKS}{loop}print(total)"})
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "40MB"]) as cluster:
        first = cluster.runner.run(work)
        assert "no longer kept" in first.stderr and "stop here" in first.stderr, str(first)
        (tmp_path / "go").touch()
        outcome = cluster.runner.run(work)
    assert (outcome.status, outcome.stdout) == (0, "66\n"), str(outcome)
