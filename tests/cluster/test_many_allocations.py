"""What hundreds of allocations cost a site, by the real rules and a simulated Slurm."""

from collections import Counter
from types import SimpleNamespace

from tessel.launch.demand.allocations import LOGIN_NODES, Allocations
from tessel.net.cluster import Cluster, Supply
from tessel.protocol.supply import Wants
from tests.simulator.slurm import Slurm


class Counting(Slurm):
    def __init__(self, clock):
        super().__init__(clock)
        self.calls = Counter()

    def entries(self):
        self.calls["squeue"] += 1
        return super().entries()

    def is_held(self, ticket):
        self.calls["tickets"] += 1
        return super().is_held(ticket)


def ask_for_800(folder, **place):
    """Return the Slurm after 100 s, with the nodes that are away and what the user was told."""
    slurm, notices = Counting(clock := SimpleNamespace(now=0.0)), []
    supply = Supply([], 800, 1)
    allocations = Allocations(Cluster(folder), supply, slurm, slurm, lambda _: None, **place)
    for turn in range(200):
        clock.now = turn / 2
        review = allocations.look(clock.now)
        working, notices = [lease.id for lease in review.leases], notices + review.notices
        allocations.act(Wants({1: 800 - len(working)}, working, []), lambda name: True)
    return slurm, allocations.away, notices


def test_a_login_machine_gets_no_more_nodes_than_it_can_hold(tmp_path):
    slurm, away, notices = ask_for_800(tmp_path)
    assert slurm.most_nodes == len(away) == LOGIN_NODES
    assert len(notices) == 1 and "batch job" in notices[0]


def test_a_batch_job_gets_all_and_polls_little(tmp_path):
    slurm, away, notices = ask_for_800(tmp_path, is_on_login_machine=False)
    assert slurm.most_nodes == len(away) == 800 and not notices
    assert slurm.calls["squeue"] <= 30 and slurm.calls["tickets"] <= 32 * 200
