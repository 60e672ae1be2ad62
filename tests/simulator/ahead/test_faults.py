"""Whatever scouts guess and whatever fails, the script gets the line-by-line answer."""

from collections import Counter

import pytest

from tessel.core.ahead import adopter, attempts, matching, promises
from tests.simulator.ahead.world import simulate


def counts(worlds):
    return sum((counted for world in worlds for counted in world.counted), Counter())


@pytest.mark.parametrize("first", range(0, 200, 20))
def test_speculation_changes_no_answer_under_faults(first):
    counted = counts(simulate(seed) for seed in range(first, first + 20))
    assert (
        counted["adopted"] > 100
        and counted["renamed"]
        and counted["wasted"]
        and counted["promised"]
    )


@pytest.mark.parametrize("first", [0, 20])
def test_resumes_give_calls_the_attempts_that_they_had_adopted(first):
    worlds = [simulate(seed, ["kill_master", "zombie_master"]) for seed in range(first, first + 20)]
    assert counts(worlds)["renamed"] and sum(len(world.counted) for world in worlds) > 40


def draw_complaint(complaint, faults=()):
    """A bug has been planted. On some seeds another check may fail first."""
    for seed in range(150):
        try:
            simulate(seed, faults)
        except AssertionError as error:
            if complaint in str(error):
                return
    raise AssertionError("no seed drew the complaint")


def test_an_attempt_with_other_arguments_is_caught(monkeypatch):
    monkeypatch.setattr(matching, "_serve_alike", lambda *_: True)
    draw_complaint("a call has another's result")


def test_an_attempt_with_other_inputs_is_caught(monkeypatch):
    monkeypatch.setattr(matching, "_source", lambda graph, version: 0)
    monkeypatch.setattr(matching, "_content", lambda graph, version: (1, 1))
    draw_complaint("a sync differs")


def test_a_record_that_is_not_renamed_is_caught(monkeypatch):
    monkeypatch.setattr(adopter.Adopter, "_is_named", lambda *_: True)
    draw_complaint("two results of one call", ["kill_master"])


def test_a_promise_of_an_attempt_that_a_resume_would_not_find_is_caught(monkeypatch):
    monkeypatch.setattr(promises.Promises, "_has_its_calls_name", lambda *_: True)
    draw_complaint("not meant for it")


def test_a_call_that_is_recorded_beside_its_attempt_is_caught(monkeypatch):
    original = attempts.Attempts._end

    def end(self, rows):
        revoked = self._ledger.batch.revoked[:]
        original(self, rows)
        self._ledger.batch.revoked[:] = revoked

    monkeypatch.setattr(attempts.Attempts, "_end", end)
    draw_complaint("two live records")
