"""What can be done to any member and its disk, and the faults that are not of one role."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

from tests.promises.faults.scripts import stop_script
from tests.promises.faults.turn import fault
from tests.promises.testbed import copy_disk, send


def bounce(turn, members, harm=lambda: None):
    turn.strike(" ".join(member.name for member in members))
    for member in members:
        member.kill(alone=turn.random.random() < 0.5)
    harm()
    turn.linger()
    for member in members:
        member.start()


def back_up(turn, member):
    """The copy is what the disk will be like when it comes back old."""
    if not member.old_disk.exists() or turn.random.random() < 0.3:
        shutil.rmtree(member.old_disk, ignore_errors=True)
        copy_disk(member.disk, member.old_disk)
        time.sleep(0.5)


def wipe(turn, member):
    shutil.rmtree(member.disk, ignore_errors=True)


def restore(turn, member):
    wipe(turn, member)
    copy_disk(member.old_disk, member.disk)


def corrupt(turn, member):
    """A killed node's children may still be removing their folders."""
    for path in sorted(Path(at, name) for at, _, names in os.walk(member.disk) for name in names):
        with contextlib.suppress(FileNotFoundError):
            size = path.stat().st_size if path.is_file() else 0
            if size and turn.random.random() < 0.7:
                with open(path, "r+b") as file:
                    for _ in range(20):
                        file.seek(turn.random.randrange(min(size, 2**22)))
                        file.write(turn.random.randbytes(min(size, 64)))
                    file.truncate(turn.pick([size, size, size // 2]))


@fault(2, "testbed")
def stop_member(turn):
    """SIGTERM, as from a launcher or a machine that shuts down."""
    member = turn.pick([turn.node, turn.node, turn.head])()
    turn.strike(member.name)
    member.check_alive()
    send([member.process], signal.SIGTERM)
    member.wait()
    turn.linger()
    member.start()
    if member.role == "head":
        turn.testbed.await_ready(turn.testbed.heads)


@fault(1, "testbed")
def restart_everything(turn):
    turn.claim(*turn.testbed.members)
    for job in turn.all_jobs():
        stop_script(job)
    bounce(turn, turn.testbed.members)
    turn.testbed.await_ready(turn.testbed.heads)
