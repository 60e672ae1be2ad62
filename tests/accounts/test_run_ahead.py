"""Scouts need no privilege, and their attempts run on a shared cluster as their own account."""

import json
import os

from tests.ahead.test_loops import PRELUDE, pytestmark  # noqa: F401

LOOP = """
@task
def owner(member):
    meet(member, True)
    return os.getuid()

for member in range(MEMBERS):
    print(owner(member))
"""


def test_an_admitted_accounts_loop_runs_ahead(root, ann):
    script = PRELUDE.replace("sys.argv[1]", repr(os.urandom(6).hex())) + LOOP
    with root.running("--nodes=2", "--slots=3"):
        root.admit(ann)
        assert ann.run_script(script, "--report=report.json").split() == [str(ann.uid)] * 12
    assert json.loads((ann.work / "report.json").read_text())["ahead: adopted"] > 0
