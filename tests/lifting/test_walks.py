"""A loop that must end by waiting is not lifted for long, and a shorter one is lifted whole."""

import json

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

LOOP = """
@task
def square(n): return n * n
results = [square(n) for n in range(5000)]
print(sum(sync([int(each) for each in results[::{step}]])))
"""


@pytest.mark.parametrize(("step", "lifted"), [(1, range(100)), (10, range(500, 510))])
def test_walk_through_a_long_run_of_calls(cluster, tmp_path, step, lifted):
    files, report = {SCRIPT: with_imports(LOOP.format(step=step))}, tmp_path / "report.json"
    options = ["--report", str(report)]
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files, options=options))
    assert json.loads(report.read_text())["helper_tasks"] in lifted
