"""Tasks that take whole nodes, under simulated faults and beside another job."""

import pytest

from tests.simulator import masters
from tests.simulator.nodes import Workers
from tests.simulator.world import simulate


@pytest.mark.parametrize("crowded", [False, True], ids=["alone", "crowded"])
def test_the_promises_hold_for_tasks_on_two_nodes(crowded, monkeypatch):
    def alone(start):
        def checked(workers, unit, what, *more):
            pools = workers._process.pools
            assert not any(pool.assisting for pool in pools)
            if not more:  # It is the start of a leader or an assistant.
                assert not any(pool.running for pool in pools)
                engaged.append(unit)
            start(workers, unit, what, *more)

        return checked

    engaged = []
    monkeypatch.setattr(masters.KINDS[2], "nodes", 2)
    monkeypatch.setattr(Workers, "engage", alone(Workers.engage))
    monkeypatch.setattr(Workers, "start", alone(Workers.start))
    outcomes = [simulate(seed, crowded=crowded).outcome for seed in range(6)]
    assert "finished" in outcomes and engaged
