"""Calls inside a task run on other slots, are stored, and are found again."""

import os
import signal

import pytest

from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import (
    EMBEDDED,
    NO_SCOUTS,
    ORACLE,
    SCRIPT,
    assert_same,
    run_with_oracle,
    write_files,
)

# From its second call on, a function this long goes to the master even if no scout has found it.
PRELUDE = """
import os, sys, time
import numpy as np
import tessel
from tessel import ReadWrite, task

@task
def step(state: ReadWrite[np.ndarray], seed):
    time.sleep(0.5)
    state += np.random.default_rng(seed).normal(size=state.size)
    print("step", seed)
    return float(state.sum())
"""
ENSEMBLE = """
@task
def ensemble(members):
    states = [np.zeros(1000) for _ in range(members)]
    for seed, state in enumerate(states):
        print(seed, step(state, seed) > 0)
    return np.mean(states)

print(ensemble(12))
"""
RECURSION = """
@task
def tree(depth, seed):
    if not depth:
        return step(np.zeros(3), seed)
    return [tree(depth - 1, 2 * seed + side) for side in range(2)]

print([tree(2, seed) for seed in range(2)])
"""
IDENTITIES = """
import datetime

UNIT = "metres a second"
parts = lambda each: [*each, *each.values(), *each["more"]]

@task
def describe(name, bounds, day):
    time.sleep(0.5)
    own = name + "!"
    return {"name": name, "status": "all well", "more": [UNIT, bounds, day, own, own, (own, 1)]}

@task
def describe_all(name):
    bounds, day = tuple(range(3)), datetime.date(2000, 1, 2)
    found = [describe(name, bounds, day) for _ in range(4)]
    addresses = [object.__hash__(part) for each in found for part in parts(each)]
    return list(map(addresses.index, addresses))

print(describe_all("north"))
"""
GATED = """
gate = tessel.untracked(sys.argv[1])

@task
def member():
    state = np.zeros(1000)
    sums = [step(state, seed) for seed in range(3)]
    print(f"waiting in {os.readlink('/proc/self')}", file=sys.stderr, flush=True)
    while not os.path.exists(gate):
        time.sleep(0.02)
    return sums

print(member())
"""


def test_an_ensemble_in_a_task_runs_on_other_slots_and_prints_in_order(cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: PRELUDE + ENSEMBLE})
    assert_same(expected, actual)
    assert actual.report["nested: done"] >= 6
    assert (actual.report["submitted"], actual.report["executed"]) == (1, 1)
    assert "ran inline" not in actual.stderr


def test_results_hold_the_very_strings_and_tuples_that_they_would_inline(cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: PRELUDE + IDENTITIES})
    assert_same(expected, actual)
    assert actual.report["nested: done"] >= 1


def test_a_task_does_not_count_as_reading_the_file_that_its_calls_are_in(tmp_path):
    for comment, skipped in ("", 0), ("# An edit.", 1):
        write_files(tmp_path, {SCRIPT: PRELUDE + ENSEMBLE.replace("(12)", "(2)") + comment})
        if comment:  # Whoever had looked at the file would find a link now.
            (tmp_path / SCRIPT).rename(tmp_path / "moved.py")
            (tmp_path / SCRIPT).symlink_to("moved.py")
        actual = EMBEDDED.run(tmp_path, options=["--reuse", "--job", "edited"])
        assert actual.report["skipped"] == skipped, str(actual)


def test_waiting_tasks_that_outnumber_the_slots_all_end(tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        files = {SCRIPT: PRELUDE + RECURSION}
        expected, actual = run_with_oracle(cluster.runner, tmp_path, files, env=NO_SCOUTS)
    assert_same(expected, actual)
    assert actual.report["nested: done"] >= 2


def node_above(pid, cluster):
    nodes = {node["pid"] for node in cluster.status()["nodes"]}
    while pid not in nodes:
        with open(f"/proc/{pid}/stat") as status:
            pid = int(status.read().rpartition(")")[2].split()[1])
    return pid


@pytest.mark.parametrize("victim", ["script", "worker", "node"])
def test_a_task_that_runs_again_skips_its_stored_calls(victim, tmp_path):
    folder, gate = tmp_path / "work", tmp_path / "gates" / "gate"
    write_files(folder, {SCRIPT: PRELUDE + GATED})
    gate.parent.mkdir()
    with running_cluster(tmp_path / "cluster", nodes=3, slots=1) as cluster:
        with cluster.runner.start(folder, args=[gate]) as running:
            running.wait_for(lambda: "waiting in" in running.stderr, "the inner calls")
            worker = int(running.stderr.split("waiting in ")[1].split()[0])
            if victim == "script":
                running.kill()
            else:
                os.kill(
                    worker if victim == "worker" else node_above(worker, cluster), signal.SIGKILL
                )
            wait_until(lambda: not os.path.exists(f"/proc/{worker}"), "the worker's end")
            gate.touch()
            actual = running.finish()
        if victim == "script":
            actual = cluster.runner.run(folder, args=[gate])
    assert_same(ORACLE.run(folder, args=[gate]), actual)
    assert actual.report["nested: found again"] >= 1
