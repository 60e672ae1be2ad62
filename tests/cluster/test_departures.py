"""An append is refused if a node that it rests on has left, and only then."""

import asyncio

import pytest

from tessel.protocol.heads import ANYONE, Departures, OpenJob, Premise
from tessel.records import departures
from tessel.records.jobs import Jobs
from tests.simulator.heads import MemoryStore


class SlowStore(MemoryStore):
    """Others get a turn between a read and the write that rests on it."""

    async def commit(self, *change):
        await asyncio.sleep(0)
        return await super().commit(*change)


@pytest.fixture
def play():
    async def begin(scenario):
        jobs = Jobs(store := SlowStore())
        await scenario(jobs, await jobs.open(OpenJob("job", "ann", False, b"token", None)), store)

    return lambda scenario: asyncio.run(begin(scenario))


def test_other_nodes_departures_are_only_news(play):
    async def scenario(jobs, job, _):
        assert await jobs.append(job, 0, b"0", Premise(0, ["a"])) is None
        await jobs.count_departures(["b"])
        await jobs.count_departures(["c", "d"])
        news = await jobs.append(job, 1, b"1", Premise(0, ["a"]))
        assert news == Departures(2, ["b", "c", "d"], is_refusal=False)
        news = await jobs.append(job, 2, b"2", Premise(1, ["b"]))
        assert news == Departures(2, ["c", "d"], is_refusal=False)
        assert await jobs.read(job.id, 0) == ([b"0", b"1", b"2"], 3)

    play(scenario)


@pytest.mark.parametrize("name", ["a", ANYONE])
def test_a_refusal_is_final(play, name, monkeypatch):
    monkeypatch.setattr(departures, "_MOST_NAMES", 4)

    async def scenario(jobs, job, store):
        await jobs.count_departures([name])
        for number in range(10):  # In the end the records have forgotten who it was.
            assert (await jobs.append(job, 0, b"0", Premise(0, ["a", "b"]))).is_refusal
            await jobs.count_departures([f"other {number}"])
        assert await jobs.read(job.id, 0) == ([], 0)
        assert len(store.data[departures.NAMES_KEY]) < 50

    play(scenario)


def test_an_entry_that_has_landed_is_not_refused_when_it_is_sent_again(play):
    async def scenario(jobs, job, _):
        await jobs.append(job, 0, b"0", Premise(0, ["a"]))
        await jobs.count_departures(["a"])
        assert await jobs.append(job, 0, b"0", Premise(0, ["a"])) is None

    play(scenario)


def test_heads_that_count_at_once_lose_no_name_and_repeat_none(play):
    async def scenario(jobs, job, _):
        await asyncio.gather(*map(jobs.count_departures, (["a"], ["b"], ["a"], ["a", "b"])))
        assert await jobs.append(job, 0, b"0", Premise(0, [])) == Departures(2, ["a", "b"], False)

    play(scenario)


def test_a_rise_that_an_earlier_release_counted_may_be_anyones(play):
    async def scenario(jobs, job, store):
        store.data[departures.COUNT_KEY] = b"7"
        await jobs.count_departures(["b"])
        assert await jobs.append(job, 0, b"0", Premise(6, ["a"])) == Departures(8, [ANYONE], True)
        assert await jobs.append(job, 0, b"0", Premise(7, ["a"])) == Departures(8, ["b"], False)
        store.data[departures.COUNT_KEY] = b"9"
        assert await jobs.append(job, 1, b"1", Premise(8, ["a"])) == Departures(9, [ANYONE], True)

    play(scenario)
