"""A library that tasks import keeps what it saw of the environment, as it does line by line."""

import pytest

from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

START = """
import os, sys, time
sys.path.append(os.path.abspath("site-packages"))
from tessel import sync, task
@task
def choose(case="warm"):
    {setter}
    return time.sleep(0.5) or 1
@task
def member(number):
    time.sleep(0.3)
    print("ran", file=sys.stderr)
    {before}
    import {modules}
    return number, seer.FOUND
@task
def other(number):
    import seer
    return seer.FOUND
"""
SEERS = {
    "lists": "import os\nFOUND = 'MODEL_CASE' in [*os.environ]",
    "reads": "import os\nFOUND = os.environ.get('MODEL_CASE')",
}
SETTERS = {
    "site-packages/setter.py": "import os\nos.environ['MODEL_PLUGINS'] = 'here'",
    "site-packages/cases.py": "import os\ndef pick(case):\n    os.environ['MODEL_CASE'] = case",
}
VISIBLY = 'os.environ["MODE" + "L_CASE"] = case'
MEMBERS = "[member(number) for number in range(6)]"


def study(seer, calls, modules="seer", setter=VISIBLY, before=""):
    script = START.format(modules=modules, setter=setter, before=before) + f"print(sync([{calls}]))"
    return {SCRIPT: script, "site-packages/seer.py": SEERS[seer], **SETTERS}


@pytest.mark.parametrize("modules", ["seer, setter", "setter, seer"])
def test_another_imports_variable_has_no_call_run_again(modules, cluster, tmp_path):
    expected, outcome = run_with_oracle(cluster.runner, tmp_path, study("lists", MEMBERS, modules))
    assert_same(expected, outcome)
    assert outcome.stderr.count("ran\n") == 6


AFTER_A_SETTER = {
    "members": {"calls": f"choose(), {MEMBERS}"},
    "with-another-import": {"calls": f"choose(), {MEMBERS}", "modules": "setter, seer"},
    "two-tasks": {"calls": "choose(), member(0), [other(number) for number in range(40)]"},
    "a-library-sets-it": {
        "calls": f"choose(), {MEMBERS}",
        "setter": "__import__('cases').pick(case)",
    },
    "the-task-reads-it-first": {
        "calls": f"choose(), {MEMBERS}",
        "before": "os.environ.get('MODEL_CASE'), [*os.environ]",
    },
}


@pytest.mark.parametrize("seer", SEERS)
@pytest.mark.parametrize("name", AFTER_A_SETTER)
def test_an_import_finds_what_an_earlier_task_has_set(name, seer, cluster, tmp_path):
    assert_same(*run_with_oracle(cluster.runner, tmp_path, study(seer, **AFTER_A_SETTER[name])))


LAST_CALL = """
import os, sys, time
sys.path.append(os.path.abspath("site-packages"))
from tessel import sync, task, untracked
board = untracked(sys.argv[1])
def wait_for(name):
    while not os.path.exists(f"{board}/{name}"):
        time.sleep(0.01)
@task
def prepare():
    wait_for("submitted")
    import setter
@task
def simulate():
    wait_for("retired")
@task
def publish(*_):
    print("ran", file=sys.stderr)
    import seer
    return seer.FOUND
first = prepare()
last = publish(first, simulate(), simulate())
open(f"{board}/submitted", "w").close()
sync(first)
open(f"{board}/retired", "w").close()
print(last)
"""


def test_a_lone_call_is_given_what_earlier_calls_imports_have_set(cluster, tmp_path):
    seer = SEERS["reads"].replace("CASE", "PLUGINS")
    write_files(tmp_path, {SCRIPT: LAST_CALL, "site-packages/seer.py": seer, **SETTERS})
    (board := tmp_path / "board").mkdir()
    outcome = cluster.runner.run(tmp_path, args=[str(board)])
    assert (outcome.stdout, outcome.stderr.count("ran\n")) == ("here\n", 1), str(outcome)
