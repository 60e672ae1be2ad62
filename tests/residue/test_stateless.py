"""`@task(stateless=True)` spares a task its trials, and `--check` tests the claim."""

import pytest

from tests.residue.test_asides import LEGS, MEMBERS, Study
from tests.residue.test_private import LIBRARY
from tests.support.scripts import CHECK, SCRIPT, SEQUENTIAL, write_files

WITH_A_LIBRARY = """
import os, sys, time
sys.path.append(os.path.abspath("site-packages"))
import mesh
from tessel import sync, task
@task(stateless=True)
def member(step):
    while os.path.samestat(os.fstat(2), os.stat(os.devnull)) and "--hang" in sys.argv:
        time.sleep(1)  # It is a trial, which would never end.
    return mesh.grid({})
print({})
"""


def with_a_library(folder, step, calls):
    script = WITH_A_LIBRARY.format(step, calls)
    write_files(folder, {SCRIPT: script, "site-packages/mesh.py": LIBRARY})


def test_a_model_gets_no_trial(cluster, tmp_path):
    study = Study(tmp_path, "is_static", "stateless=True")
    with study.start(cluster) as running:
        study.finish(running)
    assert len(study.runs()) == MEMBERS * LEGS


@pytest.mark.parametrize("routine", ["is_static", "rare", "counts"])
def test_check_finds_a_model_that_is_not_stateless(routine, tmp_path):
    study = Study(tmp_path, routine, "stateless=True")
    outcome = CHECK.run(study.folder, args=[study.notes])
    assert ("not stateless" in outcome.stderr) == (routine != "is_static"), str(outcome)
    assert bool(outcome.status) == (routine != "is_static"), str(outcome)


def test_a_library_gets_no_trial(cluster, tmp_path):
    with_a_library(tmp_path, 1, "sync([member(step) for step in range(4)])")
    outcome = cluster.runner.run(tmp_path, args=["--hang"])
    assert (outcome.status, outcome.stdout) == (0, "[6, 6, 6, 6]\n"), str(outcome)


@pytest.mark.parametrize("step", ["step", "1"])
def test_check_finds_a_library_that_is_not_stateless(step, tmp_path):
    """One call at a time would all go to one worker, and so be right by chance."""
    with_a_library(tmp_path, step, "[sync(member(step)) for step in (1, 2, 3)]")
    outcome = CHECK.run(tmp_path)
    is_false = step == "step"
    assert ("member is not stateless" in outcome.stderr) == is_false, str(outcome)
    assert outcome.status == is_false, str(outcome)


def test_without_the_claim_no_result_of_it_is_reused(cluster, tmp_path):
    with_a_library(tmp_path, "step", "sync([member(step) for step in (1, 2, 3)])")
    assert cluster.runner.run(tmp_path, options=["--reuse"]).status == 0
    write_files(tmp_path, {SCRIPT: (tmp_path / SCRIPT).read_text().replace("stateless=True", "")})
    outcome = cluster.runner.run(tmp_path, options=["--reuse"])
    assert (outcome.status, outcome.stdout) == (0, "[6, 6, 6]\n"), str(outcome)


@pytest.mark.parametrize("use", ["task(stateless={})(abs)", "task(abs).options(stateless={})"])
@pytest.mark.parametrize("value", ["'no'", "1"])
def test_only_true_or_false_will_do(use, value, tmp_path):
    write_files(tmp_path, {SCRIPT: f"from tessel import task\n{use.format(value)}"})
    outcome = SEQUENTIAL.run(tmp_path)
    assert f"TypeError: @task(stateless={value}): it must be True or False" in outcome.stderr
