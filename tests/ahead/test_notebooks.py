"""Scouts in a real Jupyter kernel."""

import os

import pytest

from tests.ahead.test_loops import AHEAD, PRELUDE, pytestmark  # noqa: F401
from tests.insight.test_notebooks import kernel
from tests.support.clusters import running_cluster

PRINTS = """
    for member in range(MEMBERS):
        first = float(model(member, counts=False))
        print(member, flush=True)
        display(member)
        print(model(member, first) > 0, file=sys.stderr)
        runs.append(member)
    len(runs)
    """


@pytest.fixture
def notebook(tmp_path):
    with (
        running_cluster(tmp_path / "cluster", nodes=2, slots=3) as cluster,
        kernel(tmp_path, TESSEL_CLUSTER=str(cluster.folder), **AHEAD) as running,
    ):
        running.run(PRELUDE.replace("sys.argv[1]", "''") + "runs = []")
        yield running


def test_each_cells_loop_runs_ahead_and_only_the_kernel_is_heard(notebook):
    for cell in 1, 2:
        notebook.run(f"TOKEN = {os.urandom(6).hex()!r}")
        ran = notebook.run(PRINTS)
        assert ran.stdout.split() == [str(member) for member in range(12)]
        assert ran.stderr.count("True") == 11
        assert sum("text/plain" in each[1] for each in ran.shown if type(each) is tuple) >= 12
        assert ran.result == str(12 * cell)
