"""A script that runs ahead loses a node, or is killed and resumed.

Its tasks give random results, so a reader that was paired with another attempt's would show.
"""

import os
import signal

import pytest

from tessel.intercept.preload import loaded
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

pytestmark = pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)
MEMBERS, AHEAD = 60, {"TESSEL_AHEAD": "1"}
TEXT = f"""
import os, time
from pathlib import Path
from tessel import ReadFile, ReadWrite, WriteFile, task

@task
def begin():
    time.sleep(0.1)
    return os.urandom(8).hex()

@task
def draw(member, seed, state: ReadWrite[list], out: WriteFile):
    time.sleep(0.1)
    state[:] = seed, os.urandom(8).hex()
    out.write_text(state[1])
    if member % 9 == 4:
        raise ValueError(state[1])

@task
def read(state, given: ReadFile):
    time.sleep(0.1)
    return [*state, given.read_text()]

for member in range({MEMBERS}):
    state, out, seed = [], Path(f"out{{member}}"), begin()
    try:
        draw(member, seed, state, out)
    except ValueError as error:
        print(member, "failed", error, flush=True)
        continue
    assert read(state, out) == [seed, state[1], out.read_text()]
    print(member, *state, flush=True)
"""


@pytest.mark.parametrize("victim", ["script", "node"])
def test_what_the_script_has_seen_stands(tmp_path, victim):
    write_files(folder := tmp_path / "work", {SCRIPT: TEXT})
    with running_cluster(tmp_path / "cluster", nodes=3, slots=3) as cluster:
        with cluster.runner.start(folder, env=AHEAD) as running:
            running.wait_for(lambda: running.stdout.count("\n") >= 15, "some members")
            seen = running.stdout
            if victim == "node":
                os.kill(cluster.status()["nodes"][0]["pid"], signal.SIGKILL)
                outcome = running.finish()
            else:
                running.kill()
        if victim == "script":
            outcome = cluster.runner.run(folder, env=AHEAD)
    assert outcome.status == 0 and outcome.stdout.startswith(seen), outcome
    lines = [line.split() for line in outcome.stdout.splitlines()]
    assert [int(member) for member, *_ in lines] == [*range(MEMBERS)]
    seeds = [seed for _, seed, _ in lines if seed != "failed"]
    assert len(set(seeds)) == len(seeds)
    assert outcome.report["ahead: adopted"] > 0
