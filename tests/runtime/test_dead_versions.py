"""Before a job stops for room, all that neither its script nor a resume can want is freed."""

import pytest

from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

TASKS = """
import numpy as np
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
def add(total: Accumulate[np.ndarray]):
    total += np.arange(1.0, 12_500)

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
    "logs of many accumulators": """
sums = [np.zeros(12_499) for week in range(22)]
for year in range(30):
    for each in sums:
        add(each)
total = int(sum(each[0] for each in sync(sums))) // 10
""",
}


@pytest.mark.parametrize("loop", LOOPS)
def test_a_loop_that_makes_more_than_the_stores_hold_ends(loop, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: f"{TASKS}{LOOPS[loop]}print(total)"})
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "30MB"]) as cluster:
        outcome = cluster.runner.run(work)
    assert (outcome.status, outcome.stdout) == (0, "66\n"), str(outcome)
