"""The time left, from a master that is only as much as the estimate asks for."""

from types import SimpleNamespace

from tessel.master.observer import chains
from tessel.master.observer.pace import Pace


def test_a_stalled_job_has_no_time_left_until_it_goes_on(monkeypatch):
    monkeypatch.setattr(chains, "slowest", lambda master, least: (0.0, 0))
    estimates = SimpleNamespace(total_seconds=0.0, seconds=[1.0], samples=[10])
    dispatcher = SimpleNamespace(estimates=estimates, units={})
    master = SimpleNamespace(now=0.0, graph=SimpleNamespace(unfinished=[80]), dispatcher=dispatcher)
    pace = Pace(master)

    def second(tasks):
        master.now, pace.running = master.now + 1, tasks
        estimates.total_seconds += tasks
        pace._estimate(tasks)
        return pace.seconds_left

    assert [round(second(4)) for _ in range(30)] == [20] * 30
    stalled = [second(0) for _ in range(100)]
    assert max(filter(None, stalled)) < 100 and stalled[-1] is None
    assert round(second(4)) == 20
