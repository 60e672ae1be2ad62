"""The promises, when units write to several packs and run beside the slots.

Every task with three or more inputs counts as a replay here, so homes meet every shape of graph.
"""

from unittest import mock

import pytest

from tessel.core import commits, homes, writers
from tessel.node import writer
from tests.simulator.world import simulate


@pytest.fixture(autouse=True)
def all_are_replays(monkeypatch):
    monkeypatch.setattr(homes, "REPLAY", "")
    monkeypatch.setattr(homes, "SHEAF_BYTES", 1400)
    monkeypatch.setattr(writer, "SHEAF_BYTES", 1400)
    monkeypatch.setattr(writers, "_SIDE_SECONDS", 0.5)


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_the_promises_hold_with_side_packs(first):
    done = commits.Commits._done
    with mock.patch.object(commits.Commits, "_done", autospec=True, side_effect=done) as spy:
        worlds = [simulate(seed, bundled=seed % 3 == 0) for seed in range(first, first + 10)]
    assert "finished" in [world.outcome for world in worlds]
    assert sum(len(call.args[1].packs) > 1 for call in spy.call_args_list) > 5


def test_a_unit_that_is_done_once_its_main_pack_is_stored_is_caught(monkeypatch):
    def end_mirroring(self, unit):
        unit.mirroring = 0

    monkeypatch.setattr(commits.Commits, "_end_mirroring", end_mirroring)
    with pytest.raises(AssertionError, match="fewer than two copies"):
        for seed in range(50):
            simulate(seed, faults=["slow_node"])
