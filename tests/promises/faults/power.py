"""Faults that cut machines' power: nothing runs on, peers hear nothing, and unsynced data goes."""

import contextlib
import shutil
import signal

import psutil

from tests.promises.faults.scripts import script_of
from tests.promises.faults.turn import fault
from tests.promises.testbed import await_recovery, send


def halt(find):
    """Kill all that `find` gives. They are stopped first, so that none sees another end."""
    stopped = set()
    while running := set(find()) - stopped:
        send(running, signal.SIGSTOP)
        stopped |= running

    def gone():
        send(left := find(), signal.SIGKILL)
        return not left

    await_recovery(gone, "killed processes to end")


def _processes(testbed, members, jobs):
    found = testbed.network.processes([member.address for member in members])
    for process in testbed.network.processes([testbed.script_address]):
        with contextlib.suppress(psutil.Error):
            if process.environ().get("PROMISES_JOB") in {job.name for job in jobs}:
                found.append(process)
    # What was only just started may not have entered its namespace yet.
    found += [member.process for member in members if member.running]
    return found + [script_of(job) for job in jobs if job.run.process.poll() is None]


def _black_out(turn, members, jobs=()):
    testbed = turn.testbed
    turn.strike(" ".join(machine.name for machine in (*members, *jobs)))
    for job in jobs:
        job.run.harm = job.run.harm or "power cut"
        turn.load.history.note("power cut", job=job.name)
    for member in members:
        member.check_alive()
    with testbed.network.unplugged([member.address for member in members]):
        halt(lambda: _processes(testbed, members, jobs))
        for job in jobs:
            job.volume.cut_power(turn.random)
        with testbed.disks_mounted:
            for member in members:
                member.wait()
                member.volume.cut_power(turn.random)
        turn.linger()


def _restart(turn, members, jobs=()):
    """The heads come first, and what is done must be on two disks before any node can repair it."""
    testbed = turn.testbed
    for head in set(members) & set(testbed.heads):
        head.start()
    if set(members) & set(testbed.heads):
        testbed.await_ready(testbed.heads)
    for job in jobs:
        turn.audit(job)
    for node in set(members) & set(testbed.nodes):
        node.start()


@fault(8, "power")
def cut_script_power(turn):
    _black_out(turn, [], [turn.job()])


@fault(4, "testbed", "isolated")
def lose_script_machine(turn):
    """Its folder is on a shared file system, and from now on TESSEL_HOME is on a local one."""
    job, local = turn.job(), turn.testbed.local_disks
    turn.strike(job.name)
    job.run.harm = "machine lost"
    halt(lambda: _processes(turn.testbed, [], [job]))
    for home in local.glob(f"{job.name}.*"):
        shutil.rmtree(home)
    job.change_home(local)


@fault(5, "power")
def cut_node_power(turn):
    nodes = turn.random.sample(turn.testbed.nodes, turn.pick([1, 1, 2, len(turn.testbed.nodes)]))
    turn.claim(*nodes)
    _black_out(turn, nodes)
    _restart(turn, nodes)


@fault(2, "power")
def cut_head_power(turn):
    heads = turn.testbed.heads
    turn.claim(*heads)
    heads = turn.random.sample(heads, turn.random.randint(1, len(heads)))
    _black_out(turn, heads)
    _restart(turn, heads)


@fault(2, "power")
def cut_all_power(turn):
    turn.claim("disks", *turn.testbed.members)
    jobs = turn.all_jobs()
    _black_out(turn, turn.testbed.members, jobs)
    _restart(turn, turn.testbed.members, jobs)
