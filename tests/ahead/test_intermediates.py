"""Members of many steps run ahead on disks that could not hold all of their states."""

import pytest

from tessel.intercept.preload import loaded
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

pytestmark = pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)
TEXT = """
import os
from pathlib import Path
import numpy as np
from tessel import ReadWrite, ReadWriteFile, WriteFile, task

@task
def step(state: ReadWrite, member):
    state += np.random.default_rng(member).random(state.size)

@task
def begin(restart: WriteFile):
    np.save(restart, np.zeros(50_000))

@task
def step_file(restart: ReadWriteFile, member):
    np.save(restart, np.load(restart) + np.random.default_rng(member).random(50_000))

def in_an_array(member, years):
    state = np.zeros(50_000)
    for year in range(years):
        step(state, member)
    return state

def in_a_file(member, years):
    begin(restart := Path(f"restart{member}.npy"))
    for year in range(years):
        step_file(restart, member)
    return np.load(restart)

# A function's first calls keep their inputs. The scouts that are forced at those end here.
group = os.getpgrp()
SHAPE(9, 3).sum()
if os.getpgrp() != group:
    os._exit(0)
for member in range(2):
    print(SHAPE(member, 20).sum())
"""


@pytest.mark.parametrize("shape", ["in_an_array", "in_a_file"])
def test_states_that_scouts_drop_are_freed(tmp_path, shape):
    options = ["--store-size", "30MB"]
    with running_cluster(tmp_path / "cluster", nodes=2, slots=2, options=options) as cluster:
        files = {SCRIPT: TEXT.replace("SHAPE", shape)}
        how = {"TESSEL_AHEAD": "1", "TESSEL_AHEAD_FORCED": "patient"}
        expected, actual = run_with_oracle(cluster.runner, tmp_path, files, env=how)
    assert_same(expected, actual)
    assert actual.report["ahead: intermediates freed"] > 0
    assert not any("has kept a version" in name for name in actual.report)
