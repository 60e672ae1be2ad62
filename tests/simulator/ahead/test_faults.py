"""Whatever scouts guess and whatever fails, the script gets the line-by-line answer."""

import gc
from collections import Counter

import pytest

from tessel.core.ahead import adopter, attempts, matching, promises
from tests.simulator.ahead.world import simulate


def counts(worlds):
    total = Counter()
    for world in worlds:
        total += sum(world.counted, Counter(runs=len(world.counted)))
        gc.collect()  # Each of its masters has many files open.
    return total


@pytest.mark.parametrize("first", range(0, 160, 20))
def test_speculation_changes_no_answer_under_faults(first):
    counted = counts(simulate(seed) for seed in range(first, first + 20))
    assert (
        counted["adopted"] > 100
        and counted["renamed"]
        and counted["wasted"]
        and counted["promised"]
        and counted["intermediates freed"]
    )


@pytest.mark.parametrize("first", [0, 20])
def test_resumes_give_calls_the_attempts_that_they_had_adopted(first):
    faults = ["kill_master", "zombie_master"]
    counted = counts(simulate(seed, faults) for seed in range(first, first + 20))
    assert counted["renamed"] and counted["promised"] and counted["runs"] > 40


@pytest.mark.parametrize("first", [0, 20])
def test_an_attempt_that_read_a_stale_file_is_taken_back_under_faults(first):
    counted = counts(simulate(seed, has_file=True) for seed in range(first, first + 20))
    assert counted["adopted"] > 100 and counted["stale attempts"]


def draw_complaint(complaint, faults=(), **how):
    """A bug has been planted. On some seeds another check may fail first."""
    for seed in range(150):
        gc.collect()
        try:
            simulate(seed, faults, **how)
        except AssertionError as error:
            if complaint in str(error):
                return
    raise AssertionError("no seed drew the complaint")


@pytest.fixture
def any_name_will_do(monkeypatch):
    """A wrong attempt has another fingerprint too, which would hide the bugs below."""
    original = adopter.Adopter._misfit

    def misfit(self, task, call, attempt):
        why = original(self, task, call, attempt)
        return matching.difference(self._graph, call, attempt.row) if "another call" in why else why

    monkeypatch.setattr(adopter.Adopter, "_misfit", misfit)


def test_an_attempt_with_other_arguments_is_caught(monkeypatch, any_name_will_do):
    monkeypatch.setattr(matching, "_serve_alike", lambda *_: True)
    draw_complaint("a call has another's result")


def test_an_attempt_with_other_inputs_is_caught(monkeypatch, any_name_will_do):
    monkeypatch.setattr(matching, "_source", lambda graph, version: 0)
    monkeypatch.setattr(matching, "_content", lambda graph, version: (1, 1))
    draw_complaint("a sync differs")


def test_a_record_that_is_not_renamed_is_caught(monkeypatch):
    monkeypatch.setattr(adopter.Adopter, "_is_named", lambda *_: True)
    monkeypatch.setattr(attempts.Attempts, "rename", lambda *_: False)
    draw_complaint("two results of one call", ["kill_master"])


def test_a_call_that_is_recorded_beside_its_attempt_is_caught(monkeypatch):
    original = attempts.Attempts._end

    def end(self, rows):
        revoked = self._ledger.batch.revoked[:]
        original(self, rows)
        self._ledger.batch.revoked[:] = revoked

    monkeypatch.setattr(attempts.Attempts, "_end", end)
    draw_complaint("two live records")


def test_a_promise_of_an_attempt_that_has_yet_to_be_checked_is_caught(monkeypatch):
    monkeypatch.setattr(promises, "tag_of", lambda size: 0)
    draw_complaint("a stale read", has_file=True)
