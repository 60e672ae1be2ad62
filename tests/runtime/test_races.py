"""A task that never ends on one node ends on another, with its files, value and text once."""

from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

STUCK_ON_ONE_NODE = """
    import os
    import time

    import numpy as np
    from tessel import *

    @task
    def step(state: ReadWrite[np.ndarray], number, history: WriteFile, stuck):
        print("step", number)
        state += number
        with open(history, "a") as declared, open(f"log{number}", "a") as undeclared:
            print(state, file=declared)
            print(state, file=undeclared)
        time.sleep(3600 if os.getppid() == stuck != SCRIPT_PARENT else 0.1)
        return os.getppid()  # The node's template.

    SCRIPT_PARENT, stuck = os.getppid(), None
    states = [np.zeros(3) for _ in range(4)]
    for wave in range(3):
        calls = [step(s, n, f"history{n}", stuck) for n, s in enumerate(states)]
        stuck = stuck or sync(calls)[0]
    print(sync(states))
"""


def test_a_task_that_is_stuck_on_one_node_runs_on_another(tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=4, slots=1) as cluster:
        expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: STUCK_ON_ONE_NODE})
    assert_same(expected, actual)
    assert actual.report["raced"] >= 1
