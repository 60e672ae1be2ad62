"""Faults of workers, and of the templates that fork them."""

import signal

from tests.promises.faults.turn import fault
from tests.promises.testbed import descendants, send


def _templates(turn):
    return descendants(turn.node().process, recursive=False)


def _worker(turn):
    return turn.pick([worker for one in _templates(turn) for worker in descendants(one)])


@fault(6, "testbed")
def kill_worker(turn):
    worker = _worker(turn)
    turn.strike(worker.pid)
    send([worker], signal.SIGKILL)


@fault(2, "testbed")
def pause_worker(turn):
    worker = _worker(turn)
    turn.strike(worker.pid)
    turn.pause([worker])


@fault(3, "testbed")
def kill_template(turn):
    template = turn.pick(_templates(turn))
    turn.strike(template.pid)
    send([template], signal.SIGKILL)


@fault(1, "testbed")
def pause_template(turn):
    template = turn.pick(_templates(turn))
    turn.strike(template.pid)
    turn.pause([template])
