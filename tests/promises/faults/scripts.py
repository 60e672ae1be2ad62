"""Faults of scripts and their masters."""

import contextlib
import signal
import threading
import time

import psutil

from tests.promises.faults.turn import NotNow, fault
from tests.promises.scripts.marks import LONG_SECONDS
from tests.promises.testbed import Trouble, await_recovery, descendants, send


def script_of(job):
    return psutil.Process(job.run.process.pid)


def master_of(job):
    for child in descendants(script_of(job)):
        with contextlib.suppress(psutil.Error):
            if "tessel.master" in child.cmdline():
                return child
    raise NotNow


def stop_script(job, number=signal.SIGKILL):
    job.run.harm = job.run.harm or "killed"
    job.run.process.send_signal(number)
    await_recovery(lambda: job.run.process.poll() is not None, f"{job.name} to stop")


@fault(5)
def kill_script(turn):
    job = turn.job()
    turn.strike(job.name)
    stop_script(job)


@fault(2)
def interrupt_script(turn):
    job = turn.job()
    if not job.run.has("sync"):
        raise NotNow
    turn.strike(job.name)
    stop_script(job, turn.pick([signal.SIGINT, signal.SIGTERM]))


@fault(4)
def kill_master(turn):
    job = turn.job()
    master = master_of(job)
    turn.strike(job.name)
    job.run.harm = "master killed"
    send([master], signal.SIGKILL)
    ended = job.run.process.poll
    await_recovery(
        lambda: ended() is not None or job.run.has("gate"), "a script to miss its master"
    )
    stop_script(job)


@fault(2)
def pause_script(turn):
    job = turn.job()
    turn.strike(job.name)
    turn.pause([script_of(job)])


@fault(3)
def pause_master(turn):
    job = turn.job()
    master = master_of(job)
    turn.strike(job.name)
    turn.pause([master])


@fault(5)
def strike_during_long_task(turn):
    """Kill a script or its master, or pause both for longer than the nodes wait."""
    job, patience = turn.job(), time.monotonic() + 5
    if not job.plan["bulk"] and any(each.plan["bulk"] for each in turn.load.jobs):
        raise NotNow
    while job.history.age(job.name, job.run.number, "long") > LONG_SECONDS:
        if job.run.is_done() or time.monotonic() > patience:
            break
        time.sleep(0.05)
    if job.run.process.poll() is not None:
        raise NotNow
    script, master = script_of(job), master_of(job)
    turn.strike(job.name)
    if turn.random.random() < 0.3:
        send([script, master], signal.SIGSTOP)
        time.sleep(turn.random.uniform(6, 9))
        send([script, master], signal.SIGCONT)
        return
    time.sleep(turn.random.random())
    job.run.harm = "killed"
    send(turn.pick([[], [master]]), signal.SIGKILL)
    stop_script(job)
    turn.pick([job.move, job.change_home, lambda: None, lambda: None])()


@fault(3)
def move_script(turn):
    job = turn.job()
    turn.strike(job.name)
    stop_script(job)
    job.move()


@fault(3)
def change_script_home(turn):
    job = turn.job()
    turn.strike(job.name)
    stop_script(job)
    turn.pick([job.change_home, job.return_home])()


@fault(1, "testbed")
def cancel_job(turn):
    turn.claim(*turn.testbed.heads, "network")
    job = turn.job()
    if not job.run.has("sync"):
        raise NotNow
    turn.testbed.await_ready(turn.testbed.heads)
    turn.strike(job.name)
    job.run.harm = "cancelled"
    cancel = turn.testbed.command("cancel", job.name)
    if cancel.returncode:
        raise Trouble(f"{job.name} could not be cancelled: {cancel.stderr}")
    ended = job.run.process.poll
    await_recovery(lambda: ended() is not None or job.run.has("gate"), "a cancelled script to end")
    stop_script(job)


@fault(4)
def overtake_script(turn):
    """Start a job again while its script is paused or still running. Then let the old one go on."""
    job = turn.job()
    old = job.run
    if not old.has("sync"):
        raise NotNow
    script, master = script_of(job), master_of(job)
    paused = turn.pick([[script, master], [script, master], [script], [master], []])
    turn.strike(f"{job.name}, {len(paused)} paused")
    send(paused, signal.SIGSTOP)
    old.harm = "overtaken"
    turn.pick([job.move, job.change_home, job.return_home, lambda: None])()
    job.start()
    new, patience = job.run, time.monotonic() + 10

    def taken_over():
        if time.monotonic() > patience:  # It may have been paused in the midst of moving a file.
            send(paused, signal.SIGCONT)
        return new.has("sync") or new.process.poll() is not None

    def wake():
        turn.linger()
        send(paused, signal.SIGCONT)
        old.end()

    try:
        await_recovery(taken_over, f"a new run of {job.name} to take over")
    finally:
        job.overtaken.append(threading.Thread(target=wake, daemon=True))
        job.overtaken[-1].start()
