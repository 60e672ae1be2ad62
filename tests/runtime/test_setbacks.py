"""A bad disk stops a job only if nothing else can go on, and then it does."""

import asyncio
import threading
from concurrent.futures import Future
from types import SimpleNamespace

from tessel.core.attempts import Unit
from tessel.core.hosts import Host
from tessel.core.setbacks import Setbacks
from tessel.store.stalls import Stalls


def test_long_attempts_that_all_come_back_are_hopeless():
    setbacks, verdicts = Setbacks(), []
    for sent_at in 0, 3600:
        setbacks.note(sent_at + 3599, sent_at, executed=0)
        verdicts.append(setbacks.are_hopeless([]))
    assert verdicts == [False, True]


def test_a_unit_that_outlasts_those_attempts_is_waited_for():
    setbacks = Setbacks()
    for now in range(0, 100, 8):
        setbacks.note(now, now - 0.1, executed=0)
    assert not setbacks.are_hopeless([Unit([1], sent_at=2)])
    assert setbacks.are_hopeless([Unit([1], sent_at=95)])


def test_progress_or_a_calm_starts_the_count_again():
    for sent_at, executed in (5, 1), (99, 0):
        setbacks = Setbacks()
        setbacks.note(0, 0, executed=0)
        setbacks.note(100, sent_at, executed)
        assert not setbacks.are_hopeless([])


def test_a_nodes_longest_pause_is_no_calm(monkeypatch):
    monkeypatch.setattr("tessel.core.setbacks.STUCK_SECONDS", 4.0)
    setbacks, host = Setbacks(), SimpleNamespace(benched_until=0.0, strikes=0)
    while (now := host.benched_until) < 30:
        setbacks.note(now, now, executed=0)
        Host.bench(host, now)
    assert setbacks.are_hopeless([])


def test_a_member_does_nothing_else_while_its_disk_has_stalled():
    async def scenario():
        Stalls(patience_seconds=0).watch(sync := Future())
        threading.Timer(0.3, sync.set_result, [None]).start()
        await asyncio.sleep(0.01)
        return sync.done()

    assert asyncio.run(scenario())
