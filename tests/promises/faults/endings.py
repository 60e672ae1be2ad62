"""Stories in which a job is interrupted as it ends, and the user runs the same command again."""

import contextlib
import signal
import subprocess
import time

import psutil

from tests.promises.faults.desks import embedded_desk, shared_desk, tell
from tests.promises.faults.turn import NotNow, fault
from tests.promises.testbed import descendants, send


def _await_closing(story):
    """The last update reaches its file just before the job starts to end."""
    deadline = time.monotonic() + 2
    while story.running and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if "closing" in (story.folder / "balance.txt").read_text():
                return
        time.sleep(0.002)


def _embedded_nodes(story):
    members = descendants(psutil.Process(story.process.pid))
    with contextlib.suppress(psutil.Error):
        return [one for one in members if "node" in one.cmdline()][:1]
    return []


def _interrupt_the_end(turn, number, *, embedded):
    """In half of the turns one node is paused meanwhile, which draws the ending out."""
    slow = turn.random.random() < 0.5
    node = None if embedded else turn.node("disks")
    desk = embedded_desk(turn) if embedded else shared_desk(turn)
    story = tell(turn, desk)
    story.start()
    story.reach(3, passing=2)
    if not story.running:
        story.end()
        return
    paused = ([node.process] if node else _embedded_nodes(story)) if slow else []
    story.type("\n")
    if slow or turn.random.random() < 0.7:
        _await_closing(story)
    send(paused, signal.SIGSTOP)
    try:
        seconds = turn.random.uniform(0, 2.2) if slow else 0.4 * turn.random.random() ** 2
        with contextlib.suppress(subprocess.TimeoutExpired):
            story.process.wait(seconds)
        if story.running:
            turn.strike(story.record["name"])
        first = story.stop(number)
    finally:
        send(paused, signal.SIGCONT)
    time.sleep(turn.pick([0, 0.5, 3]))
    first["listed"] = bool(desk.unfinished())
    story.start("end")
    story.run["new_job"] = desk.oracle(story.record["originals"] | first["oracle"]["files"])
    story.end()
    if not first["harm"]:
        raise NotNow  # It ended first, and the story shows only that a new job then starts.


@fault(3, "testbed")
def interrupt_at_end(turn):
    _interrupt_the_end(turn, signal.SIGINT, embedded=False)


@fault(3, "testbed")
def kill_at_end(turn):
    _interrupt_the_end(turn, signal.SIGKILL, embedded=False)


@fault(3, "testbed")
def interrupt_embedded_at_end(turn):
    _interrupt_the_end(turn, signal.SIGINT, embedded=True)


@fault(3, "testbed")
def kill_embedded_at_end(turn):
    _interrupt_the_end(turn, signal.SIGKILL, embedded=True)
