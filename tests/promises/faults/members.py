"""What can be done to any member and its disk, and the faults that are not of one role."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import psutil

from tests.promises.faults.scripts import stop_script
from tests.promises.faults.turn import fault
from tests.promises.testbed import await_recovery, copy_disk, descendants, is_alive, send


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


@fault(4, "testbed")
def kill_kept_member(turn):
    """It has a keeper, as under `tessel up`, which has to start it again each time."""
    member = turn.pick([turn.node, turn.node, turn.node, turn.head])()
    member.kill()
    member.start("--restart")
    pids = [member.process.pid]

    def is_back():
        status = turn.testbed.status()
        states = [one for one in status["heads"] + status["nodes"] if one["name"] == member.name]
        children = {child.pid for child in descendants(member.process, recursive=False)}
        new = [one["pid"] for one in states if one["ready"] and one["pid"] in children - {*pids}]
        pids.extend(new)
        return new

    await_recovery(is_back, f"{member.name} to start with a keeper")
    for _ in range(turn.random.randint(1, 3)):
        time.sleep(3 * turn.random.random())
        turn.strike(member.name)
        os.kill(pids[-1], turn.pick([signal.SIGKILL, signal.SIGKILL, signal.SIGSEGV]))
        await_recovery(is_back, f"its keeper to start {member.name} again")
    last = psutil.Process(pids[-1])
    member.kill(alone=True)
    await_recovery(lambda: not is_alive(last), f"{member.name} to follow its keeper")
    member.start()
    turn.testbed.await_ready([member])


@fault(1, "testbed")
def restart_everything(turn):
    turn.claim(*turn.testbed.members)
    for job in turn.all_jobs():
        stop_script(job)
    bounce(turn, turn.testbed.members)
    turn.testbed.await_ready(turn.testbed.heads)
