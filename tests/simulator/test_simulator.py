"""Every promise under simulated faults, and proof that the checks can fail."""

from unittest import mock

import pytest

from tessel.core import commits
from tessel.core.claims import Claims
from tessel.core.copies import Copies, Pack
from tessel.core.crews import Crews
from tessel.core.dispatch import Dispatcher
from tessel.core.extents import Extents
from tessel.core.graph import Graph
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.node.cores import Cores
from tessel.node.writer import PackWriter
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Attach, Attached, Extent, Held, Hold, Position, pack_number
from tessel.protocol.work import Setup
from tessel.records.jobs import Jobs
from tests.simulator.disks import SimulatedDisk
from tests.simulator.nodes import NodeProcess
from tests.simulator.world import World, draw_complaint, simulate


@pytest.mark.parametrize("first", range(0, 300, 10))
def test_the_promises_hold_through_random_faults(first):
    outcomes = [simulate(seed).outcome for seed in range(first, first + 10)]
    assert "finished" in outcomes


@pytest.mark.parametrize("first", range(0, 60, 10))
def test_the_promises_hold_for_crews(first):
    with mock.patch.object(Crews, "sent", autospec=True, side_effect=Crews.sent) as sent:
        outcomes = [simulate(seed, coupled=True).outcome for seed in range(first, first + 10)]
    assert "finished" in outcomes and sent.call_count >= 10


def test_a_replaced_master_cannot_erase_a_later_run_from_a_node_that_lost_its_mark(tmp_path):
    world = World(0, tmp_path)
    drive = world.drives["0"]
    drive.restore({f"{drive.folder}/job/{pack_number(2, 1)}.log": b"done"})
    node, heard = NodeProcess(world, "0", drive, 99).node, []
    line = mock.Mock(send=heard.append)
    node.on_message(line, Attach("job", "user", 1, Setup({}, b""), "0"))
    assert heard == [Attached([pack_number(2, 1)], 2, Position())]
    line.close.assert_called_once()


@pytest.mark.parametrize("first", [0, 10, 20, 440])  # 440 can make a group wait on itself.
def test_lost_outputs_are_made_again_or_the_job_stops(first):
    faults = "all_disks_old", "rot", "kill_master"
    worlds = [simulate(seed, faults=faults) for seed in range(first, first + 10)]
    assert any(world.checker.data_destroyed for world in worlds)


def test_a_lost_crew_is_made_again_or_the_job_stops():
    faults = "all_disks_old", "rot", "kill_master"
    worlds = [simulate(seed, faults=faults, coupled=True) for seed in range(20)]
    assert any(world.checker.data_destroyed for world in worlds)


def test_a_lane_that_commits_without_its_crew_is_caught(monkeypatch):
    original = Crews.sent

    def sent(self, lanes, now):
        original(self, lanes, now)
        for lane in lanes:
            lane.crew = []

    monkeypatch.setattr(Crews, "sent", sent)
    with pytest.raises(AssertionError, match="done before its input"):
        for seed in range(50):
            simulate(seed, coupled=True)


def test_a_returning_node_keeps_the_only_copy_of_what_three_others_lack():
    extents = Extents()
    outbox = Outbox()
    copies = Copies(extents, outbox, ("master", 0))
    pack = Pack(1, 0.0)
    copies.add_pack(pack)
    extent = Extent(1, 0, 8, 99)
    copies.add_extent(extent)
    hosts = [Host(Member(name, name, (name, 1), 1, 1)) for name in "abcd"]
    for host in hosts[:3]:
        copies.join(host, [1])
        copies.review(0.0, may_copy=False)
        copies.on_held(host, Held(1, [0]), 0.0)
    outbox.take()
    copies.join(hosts[3], [1])
    copies.review(0.0, may_copy=False)
    assert outbox.take().to_nodes == [(hosts[3], Hold(1, [extent], [], []))]


def test_the_promises_hold_on_a_large_cluster():
    assert simulate(1, nodes=100).outcome == "finished"


def commit_at_one_copy(patch):
    original = PackWriter.commit

    def commit(self, urgent):
        self._network = type("Liar", (), {"ask": lambda _, to, keep, answer: answer(b"")})()
        original(self, urgent=urgent)

    patch.setattr(PackWriter, "commit", commit)


def commit_before_syncing(patch):
    patch.setattr(SimulatedDisk, "sync", lambda self, _, done: self._process.after(0, done))


def commit_before_the_inputs(patch):
    patch.setattr(commits, "_depend", lambda unit, maker: None)


def free_while_the_script_holds_it(patch):
    original = Graph.finish

    def finish(self, finished):
        original(self, finished)
        self.release([version for task in finished for version in self.outputs(task)])

    patch.setattr(Graph, "finish", finish)


def keep_all_after_a_failure(patch):
    original = Graph.release

    def release(self, versions):
        original(self, [version for version in versions if version < 0 or not self.failed])

    patch.setattr(Graph, "release", release)


def no_fencing(patch):
    original = Jobs.append

    async def append(self, job, *request):
        [owner] = await self._store.get(f"owner/{job.id}")
        return await original(self, type(job)(job.id, int(owner or 0), job.length), *request)

    patch.setattr(Jobs, "append", append)


def append_whoever_has_left(patch):
    original = Jobs.append
    patch.setattr(Jobs, "append", lambda self, job, *request: original(self, job, *request[:2]))


def ignore_machines(patch):
    patch.setattr(Copies, "_short", lambda self, pack, complete: len(complete) < 2)


def overlook_copies(patch):
    """Values are then made again, though nodes that are up have them."""
    original = Copies.holders
    patch.setattr(Copies, "holders", lambda self, at: original(self, at) if at % 7 else [])


@pytest.mark.parametrize(
    ("plant", "complaint"),
    [
        (commit_at_one_copy, "fewer than two copies"),
        (commit_before_syncing, "fewer than two copies"),
        (commit_before_the_inputs, "done before its input"),
        (free_while_the_script_holds_it, "can still name a freed version|still needs it"),
        (keep_all_after_a_failure, "a dead version is kept"),
        (no_fencing, "was replaced wrote to the ledger"),
        (append_whoever_has_left, "known to have gone before done"),
        (ignore_machines, "all copies are on one machine"),
        (overlook_copies, "a done task ran again"),
    ],
)
def test_a_planted_bug_is_caught(plant, complaint, monkeypatch):
    plant(monkeypatch)
    faults = {no_fencing: ["zombie_master"], ignore_machines: ["kill_node"]}.get(plant, ())
    draw_complaint(complaint, 300, faults)


@pytest.mark.parametrize("first", range(0, 60, 10))
def test_the_promises_hold_for_bundles(first):
    with mock.patch.object(
        Dispatcher, "on_split", autospec=True, side_effect=Dispatcher.on_split
    ) as split:
        outcomes = [simulate(seed, bundled=True).outcome for seed in range(first, first + 10)]
    pieces = [call.args[2].pieces for call in split.call_args_list]
    assert "finished" in outcomes and min(pieces) == 1 and max(pieces) > 1


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_the_promises_hold_while_long_tasks_compete(first):
    with (
        mock.patch.object(Cores, "_vacate", autospec=True, side_effect=Cores._vacate) as vacate,
        mock.patch.object(Claims, "_set", autospec=True, side_effect=Claims._set) as claim,
    ):
        outcomes = [simulate(seed, crowded=True).outcome for seed in range(first, first + 10)]
    assert "finished" in outcomes
    assert not all(call.args[2].started for call in vacate.call_args_list), "no probation"
    assert any(call.kwargs == {"is_open": False} for call in claim.call_args_list), "no borrowing"
