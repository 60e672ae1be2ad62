"""Calls save their progress, and a lost one goes on from it. The checker judges the extents."""

import marshal
import os
from collections import Counter
from functools import partial

import pytest

from tessel.core.ledger import FORMAT, read_batches
from tessel.protocol.checkpoints import Save
from tessel.store.parts import checksum, make_part, remove_files
from tests.simulator.ahead.world import simulate as simulate_ahead
from tests.simulator.checker import Checker
from tests.simulator.nodes import Workers
from tests.simulator.program import LARGE_BYTES
from tests.simulator.test_laggards import cluster, waves
from tests.simulator.touring import eagerly, simulate_ensemble
from tests.simulator.world import simulate

__all__ = ["cluster"]
STEPS = 10


@pytest.fixture(autouse=True)
def counts(monkeypatch):
    """Each step adds an extent, and keeps the one before. Return how often each thing happened."""
    counts = Counter()

    def spend(workers, unit, seconds, call, body, inputs, read):
        if not all(map(inputs.has, call.inputs)) or seconds < 0.01:
            yield seconds
            return
        key, first, stock = checksum(b"".join(read)), 0, set()
        if extents := body.checkpoints.get(call.ticket):
            index, *bases = (bytes(inputs.whole(*extent)) for extent in extents)
            its_call, its_key, step = marshal.loads(index)
            assert its_call == call.fingerprint, "a checkpoint has gone to another call"
            assert sorted(bases) == sorted(contents(call, its_key, step)), "it is not whole"
            if its_key == key:
                first, stock = step, set(map(checksum, bases))
                counts["restarts"] += 1
        folder = str(workers._process.work)
        for step in range(first + 1, STEPS + 1):
            yield seconds / STEPS
            bases = {checksum(each): each for each in contents(call, key, step)}
            new = [each for known, each in bases.items() if known not in stock]
            parts = [make_part([marshal.dumps((call.fingerprint, key, step))], folder)]
            try:
                parts += (make_part([each], folder) for each in new)
            except OSError:
                remove_files(parts)
                continue
            verdicts, save = [], Save(call.ticket, call.fingerprint, parts, list(bases))
            workers._session.on_checkpoint(unit, save, verdicts.append)
            for wait in range(12):  # As a worker does, it goes on in the end.
                if not verdicts:
                    yield 0.005 * 2**wait
            stock = set(bases) if verdicts == [True] else set()
            counts["kept" if stock else "dropped"] += 1

    def settled(checker, run, settled=Checker.settled):
        settled(checker, run)
        latest, tasks = run.master.dispatcher.checkpoints.latest, run.master.graph.tasks
        assert all(not task or tasks.cause[task] for _, task in latest.values()), "one is left"

    monkeypatch.setattr(Workers, "spend", spend)
    monkeypatch.setattr(Checker, "settled", settled)
    return counts


def contents(call, key, step):
    seeds = [b"%d %d %d " % (call.fingerprint, key, each) for each in (step - 1, step)]
    return [seed * (LARGE_BYTES // len(seed) + 1) for seed in seeds]


def begin_wave(cluster, nodes=8, cores=4):
    story = cluster(nodes, cores)
    story.begin(waves(1, nodes * cores, lambda *_: 100))
    return story


def test_a_death_late_in_a_wave_costs_one_step(cluster, counts):
    story = begin_wave(cluster)
    story.at(85)
    story.world.nodes["3"].kill()
    story.until(lambda: story.world.run.finished)
    assert story.world.clock.now < 110 and counts["restarts"] == 4


def test_only_the_latest_takes_room_and_none_in_the_end(cluster):
    story = begin_wave(cluster)
    story.at(85)
    assert len(story.world.checker.live) == 3 * 32
    story.finish()
    assert len(story.world.checker.live) == 32


def test_a_resume_after_the_loss_of_all_processes_goes_on(cluster, counts):
    story = begin_wave(cluster, 4, 2)
    story.at(55)
    story.world.run.kill()
    for node in story.world.nodes.values():
        node.kill()
    story.at(56)
    for name in story.world.nodes:
        story.world.start_node(name)
    story.world.start_run()
    assert story.finish() == 105 and counts["restarts"] == 8


def test_a_task_that_a_later_run_has_adopted_still_saves(cluster, counts):
    story = begin_wave(cluster, 4, 2)
    story.at(15)
    story.world.run.kill()
    story.at(35)
    story.world.start_run()
    story.at(85)
    assert not story.repeated and counts["dropped"] == 2 * 8
    story.world.nodes["3"].kill()
    story.until(lambda: story.world.run.finished)
    assert story.world.clock.now < 125 and counts["restarts"] == 2


def test_the_loss_of_all_copies_costs_only_time(cluster, counts):
    story = begin_wave(cluster, 6, 1)
    story.at(55)
    _, (index, _) = min(story.master.dispatcher.checkpoints.latest.items())
    for host in (holders := story.master.copies.holders(index)):
        story.world.nodes[host.member.name].kill()
    story.until(lambda: story.world.run.finished)
    assert counts["restarts"] < len(story.repeated) == len(holders)


def test_the_ledgers_record_of_one():
    """As release 0.5.0 writes it."""
    done = b"\x90" * 5 + b"\x07\x91\x94\x01\x00\x09\x05" + b"\x90" * 7 + b"\xc4\x00\x63"
    entry = bytes([FORMAT, 3]) + b"\x82\xa5epoch\x01\xa5units\x91\xdc\x00\x10" + done
    ((unit,),) = (batch.units for batch in read_batches([entry]))
    assert (unit.tasks, unit.first_extent, unit.checkpoint_of) == ([], 7, 99)


def in_tours(seed):
    with eagerly():
        simulate_ensemble(seed)


MODES = {
    "plain": simulate,
    "bundled": partial(simulate, bundled=True),
    "coupled": partial(simulate, coupled=True),
    "toured": in_tours,
    "ahead": simulate_ahead,
}


@pytest.mark.parametrize("mode", MODES)
def test_the_promises_hold_among_all_faults(mode, counts, monkeypatch):
    monkeypatch.setattr(f"{__name__}.STEPS", 3)
    for seed in range(int(os.environ.get("TESSEL_TEST_SEEDS", 4))):
        MODES[mode](seed)
    assert counts["restarts"] and counts["kept"]
