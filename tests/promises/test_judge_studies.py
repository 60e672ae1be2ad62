"""Proof that the judge notices a study that breaks a promise, and lets an honest one pass."""

import pytest

from tests.promises.history import History, read_events
from tests.promises.judge import judge
from tests.promises.judge_studies import STUDY_PROMISES
from tests.promises.stories import Desk
from tests.promises.studies import Study
from tests.promises.test_check import other_nonce
from tests.promises.test_judge_stories import broken_promises, change_run


@pytest.fixture(scope="module")
def honest(cluster, tmp_path_factory):
    """A task's failure ends run 0, run 1 is dry, and run 2 finishes."""
    root = tmp_path_factory.mktemp("study")
    desk = Desk(root, "study.py", ["1", "50", "updates"], cluster.folder)
    with Study(desk, history := History(root / "history"), "honest", "fixed") as study:
        for call, *options in [40], [0, "--dry-run"], [0]:
            study.fail_from(call)
            study.start(*options)
            study.end()
    [record] = read_events(history.folder)
    return record


def edit(number, field, change):
    def doctor(study):
        study["runs"][number][field] = change(study["runs"][number][field])

    return doctor


def add_a_file(files):
    return files | {"done": ""}


DOCTORS = {
    "failure swallowed": ("sequential_end", change_run(0, status=0, skipped=0)),
    "another error": ("sequential_end", change_run(0, stderr="tessel: no")),
    "needless stop": ("sequential_end", change_run(2, status=1)),
    "line after the failure": ("output_so_far", edit(0, "stdout", lambda text: text + "done\n")),
    "file after the failure": ("files_at_any_end", edit(0, "files", add_a_file)),
    "stray file": ("files_at_any_end", edit(2, "files", add_a_file)),
    "resume differs": ("same_attempts", edit(2, "stdout", other_nonce)),
    "nothing skipped": ("shown_calls_skipped", change_run(2, skipped=0)),
    "dry run writes": ("dry_run_changes_nothing", edit(1, "files", add_a_file)),
    "dry run crashes": ("dry_run_changes_nothing", change_run(1, status=1)),
}


def test_an_honest_study_passes(honest):
    assert judge([honest])[0] == []


@pytest.mark.parametrize("name", DOCTORS)
def test_a_doctored_study_is_caught(name, honest):
    promise, doctor = DOCTORS[name]
    assert promise in broken_promises(honest, doctor)


def test_every_rule_has_a_doctored_study():
    rules = {rule.__name__ for rule in STUDY_PROMISES}
    assert {promise for promise, _ in DOCTORS.values()} == rules
