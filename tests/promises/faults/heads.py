"""Faults of heads and their disks."""

import signal

from tests.promises.faults.members import back_up, bounce, corrupt, restore, wipe
from tests.promises.faults.turn import fault
from tests.promises.testbed import descendants, send


@fault(4, "testbed")
def kill_head(turn):
    bounce(turn, [turn.head()])
    turn.testbed.await_ready(turn.testbed.heads)


@fault(3, "testbed")
def pause_head(turn):
    head = turn.head()
    turn.strike(head.name)
    turn.pause(turn.pick([head.family(), [head.process]]))


@fault(2, "testbed", "etcd")
def kill_etcd(turn):
    """Or a caretaker, if the head has one running."""
    head = turn.head()
    child = turn.pick(descendants(head.process, recursive=False))
    turn.strike(head.name)
    send([child], signal.SIGKILL)
    turn.linger()
    turn.testbed.await_ready(turn.testbed.heads)


@fault(1, "testbed", "etcd")
def kill_two_heads(turn):
    spared = turn.head()
    bounce(turn, [head for head in turn.testbed.heads if head is not spared])
    turn.testbed.await_ready(turn.testbed.heads)


def _lose_head_disk(turn, harm):
    head = turn.head()
    turn.testbed.await_ready(turn.testbed.heads)
    back_up(turn, head)

    def lose():
        harm(turn, head)
        head.settle()

    bounce(turn, [head], lose)
    turn.testbed.await_ready(turn.testbed.heads)


@fault(1.5, "testbed", "etcd")
def wipe_head(turn):
    _lose_head_disk(turn, wipe)


@fault(1.5, "testbed", "etcd")
def old_head_disk(turn):
    _lose_head_disk(turn, restore)


@fault(1.5, "testbed", "etcd")
def corrupt_head(turn):
    _lose_head_disk(turn, corrupt)
