"""Calls that write a global: what resumes, and what stays parallel."""

import pytest

from tests.support.releases import CURRENT, TAKE, Installation, build_release
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

START = """
import collections, functools, os, time
import numpy as np
from tessel import *
TABLE = collections.defaultdict(float, known=1.0)
"""
#: The two calls end only if they run at once.
MEETING = """
class Grid:
    @functools.cached_property
    def weights(self):
        return {}
    def weight(self, key):
        if key not in self.weights:
            self.weights[key] = len(key)
        return self.weights[key]
GRID = Grid()
def meet(name, other):
    open(name, "w").close()
    while not os.path.exists(other):
        time.sleep(0.01)
first, second = (untracked(os.path.abspath(name)) for name in "12")
for names in (first, second), (second, first):
    member("known", {"soil": "known"}, *names)
barrier()
print(len(TABLE))
"""


def test_a_resume_skips_calls_that_added_keys(tmp_path):
    script = """
@task
def member(key):
    os.write(2, b"<ran>")
    return TABLE[key]
drawn = [member(key) for key in "abc"]
barrier()
assert os.path.exists(untracked(os.path.abspath("go")))
drawn += [member("d")]
print(drawn == [0] * 4, *TABLE)
"""
    write_files(tmp_path, {SCRIPT: START + script})
    assert EMBEDDED.run(tmp_path).stderr.count("<ran>") == 3
    (tmp_path / "go").touch()
    outcome = EMBEDDED.run(tmp_path)
    assert (outcome.stdout, outcome.stderr.count("<ran>")) == ("True known a b c d\n", 1), outcome


@pytest.mark.parametrize(
    "body",
    [
        "TABLE[key]",
        "TABLE[run['soil']]",
        "GRID.weight(key)",
    ],
)
def test_calls_that_leave_nothing_run_at_once(body, tmp_path):
    task = f"@task\ndef member(key, run, name, other):\n    meet(name, other)\n    return {body}"
    write_files(tmp_path, {SCRIPT: START + task + MEETING})
    assert EMBEDDED.run(tmp_path, env={"TESSEL_SLOTS": "2"}).stdout == "1\n"


def test_a_call_whose_form_has_been_mended_runs_again(tmp_path):
    script = """
@task
def member(key, out: Write[np.ndarray]):
    os.write(2, b"<ran>")
    for field in [out]:
        field[:] = field.ctypes.data > 0
    return TABLE[key] > 0
print(member("new", np.zeros(2)), "known" in TABLE)
barrier()
raise NameError
"""
    installation = Installation(tmp_path / "environment")
    write_files(tmp_path / "work", {SCRIPT: START + script})
    for source in build_release("0.3.1", tmp_path), CURRENT:
        installation.install(source)
        outcome = installation.runner.run(tmp_path / "work", env=TAKE | {"TESSEL_SLOTS": "2"})
        assert (outcome.stdout, outcome.stderr.count("<ran>")) == ("False True\n", 1), outcome
