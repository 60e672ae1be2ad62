"""Tasks' files are published only on a recent word from the heads, which is asked for ahead."""

import random
from unittest.mock import MagicMock

import pytest

from tessel.client.link import JobStopped
from tessel.paths import disk

ROUND_TRIP = 0.01


class Heads:
    """A link with a clock of its own."""

    def __init__(self):
        self.now = self.waited = 0.0
        self.taken_over_at = float("inf")

    def __getattr__(self, name):
        return MagicMock()

    def start_fence(self):
        asked_at = self.now

        def wait():
            self.waited += (left := max(0.0, asked_at + ROUND_TRIP - self.now))
            self.now += left
            if asked_at >= self.taken_over_at:
                raise JobStopped("a later run has taken over")

        return wait

    def fence(self):
        self.start_fence()()


@pytest.fixture
def heads(monkeypatch):
    monkeypatch.setattr(disk, "_now", lambda: heads.now)
    monkeypatch.setattr(disk.Disk, "acting_for", MagicMock())
    monkeypatch.setattr(disk, "Siblings", MagicMock())
    return (heads := Heads())


def test_a_steady_loop_never_waits_for_the_heads(heads):
    files = disk.Disk(heads, MagicMock())
    for _ in range(1000):
        heads.now += 0.005
        with files.publishing():
            pass
    assert heads.waited == 0


@pytest.mark.parametrize("seed", range(20))
def test_nothing_is_published_long_after_a_later_run_has_taken_over(heads, seed):
    rng, files = random.Random(seed), disk.Disk(heads, MagicMock())
    heads.taken_over_at = rng.uniform(1, 2)
    with pytest.raises(JobStopped):
        while True:
            heads.now += rng.choice([0.001, 0.02, 0.05, 0.09, 0.3])
            with files.publishing():
                assert heads.now <= heads.taken_over_at + disk._FRESH_SECONDS
