"""Line by line a checkpoint does nothing, so one that can store nothing only says so."""

import pytest

from tests.support.cases import Case, lines_named, with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

USES = {
    "write its state to one first": """
@task
def model():
    for year in range(3):
        tessel.checkpoint()  # named
model()
""",
    "call this task from the script": """
@task
def step():
    Path("state").write_text("1")
    tessel.checkpoint()  # named
@task
def model():
    step()
model()
""",
    "call it in the task's own": """
@task
def model():
    Path("state").write_text("1")
    if not (child := os.fork()):
        tessel.checkpoint()  # named
        os._exit(0)
    os.waitpid(child, 0)
model()
""",
    "call it inside a task": """
tessel.checkpoint()  # named
""",
    "takes no arguments": """
@task
def model():
    tessel.checkpoint("state")  # named
model()
""",
}


@pytest.mark.parametrize("fix", USES)
def test_the_run_names_the_line_and_the_fix(fix, cluster, tmp_path):
    case = Case(fix, {SCRIPT: with_imports(USES[fix])})
    expected, actual = run_with_oracle(cluster.runner, tmp_path, case.files)
    assert_same(expected, actual)
    assert fix in actual.stderr and case.marked("named") <= lines_named(actual.stderr), str(actual)
