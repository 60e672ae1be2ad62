"""How many allocations a job asks for, and what it starts in them, on simulated time."""

import pytest

from tessel.protocol.work import Kind
from tests.simulator import masters
from tests.simulator.calm import Script
from tests.simulator.nodes import Workers
from tests.simulator.program import Program
from tests.simulator.slurm import CORES, Site
from tests.simulator.world import scaled_down


@pytest.fixture
def chains(tmp_path, monkeypatch):
    def make(count, length, seconds, max_nodes, **options):
        monkeypatch.setattr(masters, "KINDS", [Kind("step", 1, b"", **options)])
        script, site = Script(), Site(0, tmp_path, max_nodes)
        for _ in range(count):
            state = []
            for _ in range(length):
                state = script.call(0, seconds, state)
        site.program, site.started = Program(script.steps, 10**9, varies=False), []
        site.checker.inspect = lambda master: None  # It is slow, and the last test is for it.
        monkeypatch.setattr(Workers, "on_start", lambda _, call: site.started.append(call))
        return site

    return make


@pytest.mark.parametrize(
    ("count", "seconds", "options", "sizes"),
    [
        (3 * CORES, 40, {}, [1] * 3),
        (9 * CORES, 20, {}, [1] * 5),
        (300, 0.001, {}, [1]),
        (3, 40, {"cores": 3}, [1] * 3),
        (4, 40, {"memory": 2**29}, [1] * 2),
        (3, 20, {"nodes": 2}, [2] * 2),
    ],
    ids=["long", "too many", "brief", "cores", "memory", "nodes"],
)
def test_a_job_asks_for_what_its_ready_calls_can_use(chains, count, seconds, options, sizes):
    site = chains(count, 1, seconds, max_nodes=5, **options)
    assert site.play() is None
    assert [len(job.nodes) for job in site.slurm.jobs.values()] == sizes
    assert site.clock.run_until(lambda: not site.slurm.queued(), site.clock.now + 15)


@pytest.mark.parametrize("options", [{}, {"duration": 1}, {"nodes": 2}], ids=str)
def test_no_call_is_cut_off_once_its_line_has_shown_its_length(chains, options):
    count = 2 if "nodes" in options else 2 * CORES + 3
    site = chains(count, 3, 20, max_nodes=2, **options)
    site.slurm.walltime = 55
    assert site.play() is None
    assert len(site.started) == 3 * count
    assert len(site.slurm.jobs) > 2 == site.slurm.most_nodes


def test_a_call_that_outlasts_two_whole_allocations_stops_the_job(chains):
    site = chains(1, 1, 50, max_nodes=2)
    site.slurm.walltime = 40
    assert "step (script.py:1) has had 2 whole allocations of 40 s" in str(site.play())
    assert len(site.started) == 2


def test_requests_that_are_no_longer_needed_leave_the_queue(chains):
    site = chains(3 * CORES, 1, 10, max_nodes=3, duration=10)
    site.clock.after(2, lambda: setattr(site.slurm, "wait", 1000))
    assert site.play() is None and site.slurm.most_nodes == 3
    assert site.clock.run_until(lambda: not site.slurm.queued(), site.clock.now + 30)


def test_a_limit_on_a_users_jobs_is_told_once_and_the_job_goes_on(chains):
    site = chains(3 * CORES, 1, 20, max_nodes=3)
    site.slurm.most_jobs = 1
    assert site.play() is None
    [notice] = site.notices
    assert "QOSMaxSubmitJobPerUserLimit" in notice and "goes on" in notice


def test_a_job_that_sbatch_made_without_saying_so_is_cancelled(chains):
    site = chains(2 * CORES, 1, 40, max_nodes=2)
    site.slurm.down = range(6, 20)
    assert site.play() is None and "Slurm does not answer" in site.notices[0]
    assert (len(site.slurm.jobs), site.slurm.most_nodes, len(site.started)) == (3, 2, 2 * CORES)
    assert site.clock.run_until(lambda: not site.slurm.queued(), site.clock.now + 15)


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_while_allocations_end_without_warning(seed, tmp_path):
    def end_some():
        for job in site.slurm.queued():
            if job.starts + 2 < site.clock.now and site.random.random() < 0.3:
                job.ends = site.clock.now
        if site.clock.now < 200:  # Until then, no allocation lasts as long as the longest tasks.
            site.clock.after(site.random.uniform(0.05, 0.5), end_some)

    with scaled_down():
        site = Site(seed, tmp_path, max_nodes=4)
        end_some()
        assert site.play() is None
        site.checker.finished(site.run)
