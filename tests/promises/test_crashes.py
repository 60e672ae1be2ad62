"""One named crash at a time, at a known point in a job, and losses beyond the failure model."""

import os
import shutil
import signal
import socket
from pathlib import Path

import psutil
import pytest

from tests.promises.faults.scripts import master_of, stop_script
from tests.promises.history import read_events
from tests.promises.jobs import TESSEL, Job, Load
from tests.promises.judge import judge
from tests.promises.testbed import copy_disk, send
from tests.support.commands import TIMEOUT_SECONDS, wait_until
from tests.support.scripts import Runner, write_files

HELD = """
    import os, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def square(number):
        return number * number

    @tessel.task
    def held(squares, signals):
        Path(signals, f"pid{os.getpid()}").touch()
        while not Path(signals, "go").exists():
            time.sleep(0.02)
        return sum(squares)

    squares = [square(number) for number in range(50)]
    tessel.barrier()
    print(tessel.sync(held(squares, tessel.untracked(sys.argv[1]))))
"""
ANSWER = f"{sum(number * number for number in range(50))}\n"


class HeldJob:
    """A job with 50 tasks done, and one that runs until it is let go."""

    def __init__(self, testbed):
        self._runner = Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)), reports=True)
        self._folder, self._signals = testbed.folder / "held", testbed.folder / "signals"
        self._signals.mkdir()
        write_files(self._folder, {"script.py": HELD})

    def start(self, *options):
        return self._runner.start(self._folder, args=[self._signals], options=options)

    def worker(self, script):
        script.wait_for(lambda: os.listdir(self._signals), "the last task")
        return psutil.Process(int(os.listdir(self._signals)[0].removeprefix("pid")))

    def kill_worker(self, script, number=signal.SIGKILL):
        worker = self.worker(script)
        (self._signals / f"pid{worker.pid}").unlink()
        worker.send_signal(number)

    def finish(self, script):
        (self._signals / "go").touch()
        outcome = script.finish()
        assert (outcome.status, outcome.stdout) == (0, ANSWER), str(outcome)
        return outcome.report


@pytest.fixture
def held(testbed):
    return HeldJob(testbed)


def test_kill_9_of_a_worker(held):
    with held.start() as script:
        for _ in range(7):
            held.kill_worker(script)
        assert held.finish(script)["executed"] == 51


def test_kills_from_outside_never_become_the_tasks_error(held):
    """They are by SIGTERM, which the out-of-memory killer does not send."""
    with held.start() as script:
        for _ in range(10):
            held.kill_worker(script, signal.SIGTERM)
        assert held.finish(script)["executed"] == 51


def test_nor_do_the_signals_that_batch_systems_send(held):
    with held.start() as script:
        for number in signal.SIGUSR1, signal.SIGUSR2:
            held.kill_worker(script, number)
        assert held.finish(script)["executed"] == 51


def test_a_job_waits_for_a_second_node_and_says_so(testbed, held):
    for node in testbed.nodes[1:]:
        node.kill()
    with held.start() as script:
        script.wait_for(lambda: "outputs need two" in script.stderr, "it to say why it waits")
        testbed.nodes[1].start()
        assert held.finish(script)["executed"] == 51


def test_kill_9_of_a_node(testbed, held):
    with held.start() as script:
        worker = held.worker(script)
        [node] = [node for node in testbed.nodes if worker in node.family()]
        node.kill(alone=True)
        assert held.finish(script)["executed"] == 51


def test_kill_9_of_the_script_and_the_resume_skips_what_was_done(held):
    with held.start() as script:
        held.worker(script)
        script.kill()
    with held.start() as script:
        report = held.finish(script)
    assert (report["skipped"], report["executed"]) == (50, 1)


def test_a_task_does_not_run_on_beside_the_next_run(held):
    with held.start() as script:
        worker = held.worker(script)
        script.process.terminate()
        script.wait()
    with held.start() as script:
        wait_until(lambda: not worker.is_running(), "the old task to end")
        assert held.finish(script)["executed"] == 1


@pytest.mark.parametrize("ending", ["Ctrl-C", "cancel", "kill, and cancel", "kill the nodes too"])
def test_no_process_is_left_behind_though_a_task_is_running(testbed, held, ending):
    members = {member.process for member in testbed.members}
    with held.start() as script:
        held.worker(script)
        if ending != "cancel":
            script.process.send_signal(signal.SIGINT if ending == "Ctrl-C" else signal.SIGKILL)
            script.process.wait()
        if "cancel" in ending:
            assert testbed.command("cancel", "script.py").returncode == 0
        if ending != "kill the nodes too":
            wait_until(lambda: set(testbed.processes()) == members, "the master and workers to end")
    for member in testbed.members:
        member.kill(alone=True)
    wait_until(lambda: not testbed.processes(), "every process to follow its parent")


@pytest.fixture
def load(testbed):
    load = Load(testbed.cluster, testbed.folder / "work", testbed.history, seed=1, calls=200)
    yield load
    load.close()


def start_and_await_work(load, **plan):
    job = Job(load, load.plan(window=8_000, **plan))
    job.start()
    job.run.wait_for("sync")

    def done():
        return sum(len(unit.tasks) for batch in job.ledger.read() or [] for unit in batch.units)

    wait_until(lambda: done() >= 100, "half of the job")
    return job


def violations(load):
    return judge(read_events(load.history.folder))[0]


def stops(load):
    events = read_events(load.history.folder)
    return [event["stderr"] for event in events if event["kind"] == "ended" and event["status"] > 0]


def restart(members, harm):
    for member in members:
        member.kill()
    for member in members:
        harm(member)
        member.start()


def wipe(member):
    shutil.rmtree(member.disk)


def restore(member):
    wipe(member)
    copy_disk(member.old_disk, member.disk)


def test_every_port_refuses_a_connection_without_the_key(testbed, load):
    job = start_and_await_work(load)
    for process in master_of(job), *(member.process for member in testbed.members):
        [door] = [one.laddr for one in process.net_connections() if one.status == "LISTEN"]
        assert door.ip == "127.0.0.1"
        with socket.create_connection(door, TIMEOUT_SECONDS) as stranger:
            greeting = stranger.recv(4096)
            # All that a peer with no key can do is to say the same things back.
            stranger.sendall(greeting + bytes(64))
            try:
                rest = stranger.makefile("rb").read()
            except ConnectionResetError:
                rest = b""
        assert len(rest) < 200
    job.drive()
    assert violations(load) == []


@pytest.mark.parametrize("master", ["running", "down"])
def test_every_copy_gone_gives_the_same_answer_if_tasks_repeat(master, testbed, load):
    job = start_and_await_work(load, nonces="fixed", every_copy_lost=True)
    job.run.harm = "every copy lost"
    if master == "down":
        stop_script(job)
    restart(testbed.nodes, wipe)
    job.drive()
    assert violations(load) == []
    assert all("Run the same command again" in stop for stop in stops(load))


def test_the_only_disks_left_are_old(testbed, load):
    job = Job(load, load.plan(window=8_000, nonces="fixed", every_copy_lost=True))
    job.start()
    job.run.wait_for("sync")
    job.run.process.send_signal(signal.SIGSTOP)
    for node in testbed.nodes:
        copy_disk(node.disk, node.old_disk)
    job.run.process.send_signal(signal.SIGCONT)
    job.run.wait_for("gate")
    stop_script(job)
    restart(testbed.nodes, restore)
    job.drive()
    assert violations(load) == []


def test_every_copy_gone_gives_a_clear_stop_if_tasks_are_random(testbed, load):
    job = start_and_await_work(load, nonces="random", every_copy_lost=True)
    stop_script(job)
    restart(testbed.nodes, wipe)
    job.drive()
    assert {violation.promise for violation in violations(load)} == {"progress"}
    assert stops(load)
    for stop in stops(load):
        assert "gave a different result" in stop
        assert "mixed.py:" in stop


def test_the_only_head_returns_with_an_old_disk_and_the_job_stops(testbed, load):
    job = Job(load, load.plan(window=8_000, nonces="random"))
    job.start()
    job.run.wait_for("sync")
    job.run.process.send_signal(signal.SIGSTOP)
    restart(testbed.heads, lambda head: copy_disk(head.disk, head.old_disk))
    job.run.process.send_signal(signal.SIGCONT)
    job.run.wait_for("gate")
    stop_script(job)
    stored = sorted(Path(testbed.folder).glob("drives/node*/data/packs-1/*/*.log"))
    restart(testbed.heads, restore)
    job.drive()
    assert {violation.promise for violation in violations(load)} <= {
        "progress",
        "ledger_only_grows",
    }
    assert stops(load)
    assert all("lost records" in stop for stop in stops(load))
    assert stored and all(path.exists() for path in stored)


def test_kill_9_of_a_template_before_it_has_read_its_orders(testbed, held):
    def templates():
        return [child for node in testbed.nodes for child in node.process.children()]

    with held.start() as script:
        send(wait_until(templates, "a template"), signal.SIGKILL)
        assert held.finish(script)["executed"] == 51
