"""Written objects that share a library's table, as climlab's models do."""

import pytest

from tests.support.scripts import NO_SCOUTS, SCRIPT, assert_same, run_with_oracle, write_files

ORBIT = """
present = {"ecc": 0.017, "tilt": 23.4}
class Model:
    def __init__(self, heat, orbit=present):
        self.heat, self.orbit, self.parts = heat + orbit["ecc"], orbit, [{"orbit": orbit}]
    def step(self):
        self.heat += self.orbit["ecc"] + self.parts[0]["orbit"]["tilt"]
"""
STUDY = """
import os, sys, time
sys.path.append(os.path.abspath("site-packages"))
import orbit
from tessel import ReadWrite, task, untracked
@task(stateless={stateless})
def step(model: ReadWrite, leg):
    {in_task}
    model.step()
    return model.heat
models, heats = [], []
for member in range(4):
    models.append(orbit.Model(member))
    {after_building}
    heats += [step(models[-1], leg) for leg in range(2)]
{between}
heats += [step(model, 2) for model in models]
{at_the_end}
print(heats, orbit.present, [m.orbit is m.parts[0]["orbit"] is orbit.present for m in models])
"""
LINES = dict.fromkeys(("in_task", "after_building", "between", "at_the_end"), "")
CASES = {
    "unchanged": {},
    "the-script-changes-it": {"between": "orbit.present['tilt'] = 1"},
    "the-script-adds-a-list": {"between": "orbit.present['more'] = []"},
    "the-script-changes-it-at-the-end": {"at_the_end": "orbit.present['tilt'] = 1"},
    "the-script-changes-it-through-a-model": {"between": "models[0].orbit['tilt'] = 1"},
    "the-script-rebinds-it": {"between": "orbit.present = {'ecc': 0, 'tilt': 0}"},
    "a-task-replaces-it": {"in_task": "if leg: model.orbit = {'ecc': 1}"},
    "a-tuple-holds-it": {"after_building": "models[-1].both = orbit.present, 1"},
}


def study(stateless=True, **lines):
    script = STUDY.format(stateless=stateless, **LINES | lines)
    return {SCRIPT: script, "site-packages/orbit.py": ORBIT}


@pytest.mark.parametrize("name", CASES)
def test_a_borrowed_table_is_the_librarys_own(name, cluster, tmp_path):
    assert_same(*run_with_oracle(cluster.runner, tmp_path, study(**CASES[name])))


def test_no_call_is_waited_for(cluster, tmp_path):
    in_task = "while not os.path.exists(sys.argv[1]): time.sleep(0.01)"
    at_the_end = "open(untracked(sys.argv[1]), 'w').close()"
    files = study(in_task=in_task, after_building="untracked(sys.argv[1])", at_the_end=at_the_end)
    write_files(tmp_path, files)
    outcome = cluster.runner.run(tmp_path, args=[str(tmp_path / "go")])
    assert outcome.status == 0 and outcome.report["executed"] == 12, str(outcome)


def test_a_false_claim_gives_no_wrong_answer(cluster, tmp_path):
    files = study(in_task="if leg: model.orbit['ecc'] += 1")
    expected, outcome = run_with_oracle(cluster.runner, tmp_path, files)
    assert outcome.stdout == ("" if outcome.status else expected.stdout), str(outcome)
    assert "one of the two was changed" in outcome.stderr


def test_without_the_claim_calls_wait_and_a_notice_names_the_table(cluster, tmp_path):
    files = study(False, in_task="if leg: model.orbit['ecc'] += 1")
    # With scouts, the notice would come only once the waits have cost much.
    expected, outcome = run_with_oracle(cluster.runner, tmp_path, files, env=NO_SCOUTS)
    assert_same(expected, outcome)
    assert "all hold orbit.present" in outcome.stderr
