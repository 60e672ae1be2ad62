"""Faults of nodes and their disks."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from tests.promises.faults.members import back_up, bounce, corrupt, restore, wipe
from tests.promises.faults.scripts import stop_script
from tests.promises.faults.turn import fault
from tests.promises.testbed import Trouble, send


@fault(8, "testbed")
def kill_node(turn):
    bounce(turn, [turn.node()])


@fault(2, "testbed")
def kill_two_nodes(turn):
    nodes = turn.random.sample(turn.testbed.nodes, 2)
    turn.claim(*nodes)
    bounce(turn, nodes)


@fault(5, "testbed")
def pause_node(turn):
    node = turn.node()
    turn.strike(node.name)
    turn.pause(turn.pick([node.family(), [node.process]]))


@fault(2, "testbed")
def slow_node(turn):
    """It runs for a twentieth of the time, and is never silent for long enough to be dropped."""
    node = turn.node()
    turn.strike(node.name)
    for _ in range(turn.random.randint(3, 20)):
        family = node.family()
        send(family, signal.SIGSTOP)
        time.sleep(0.4)
        send(family, signal.SIGCONT)
        time.sleep(0.02)


@fault(5, "testbed", "isolated")
def starve_node(turn):
    """Its own loop waits for a core, which makes it ask for patience. Only root can undo that."""
    node = turn.node()
    pid, cores = node.process.pid, os.sched_getaffinity(0)
    core = {turn.pick(sorted(cores))}
    turn.strike(node.name)
    spin = "import time\nend = time.time() + 60\nwhile time.time() < end: pass"
    with subprocess.Popen([sys.executable, "-c", spin]) as hog:
        try:
            os.sched_setaffinity(hog.pid, core)
            os.sched_setaffinity(pid, core)
            os.setpriority(os.PRIO_PROCESS, pid, 19)
            if (group := Path(f"/proc/{pid}/autogroup")).exists():  # Sessions may share alike.
                group.write_text("19")
                turn.callback(group.write_text, "0")
            time.sleep(4)
            turn.linger()
        finally:
            hog.kill()
    for process in node.family():  # What it has started meanwhile has inherited both.
        with contextlib.suppress(OSError):
            for thread in map(int, os.listdir(f"/proc/{process.pid}/task")):
                os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, 0))
                os.sched_setaffinity(thread, cores)


def _lose_node_disk(turn, harm):
    node = turn.node("disks")
    back_up(turn, node)
    turn.await_two_copies()

    def lose():
        turn.testbed.remember_disk(node)
        harm(turn, node)
        node.settle()

    bounce(turn, [node], lose)


@fault(3, "testbed")
def wipe_node(turn):
    _lose_node_disk(turn, wipe)


@fault(3, "testbed")
def old_node_disk(turn):
    _lose_node_disk(turn, restore)


@fault(3, "testbed")
def corrupt_node(turn):
    _lose_node_disk(turn, corrupt)


def _flip_marks(turn, node):
    """One bit in each. Most of these leave a digit a digit, which no parser can notice."""
    for path in node.disk.glob("packs-1/*/mark"):
        data = bytearray(path.read_bytes())
        if places := [at for at, byte in enumerate(data) if byte not in b" \n"]:
            data[turn.pick([places[0], turn.pick(places)])] ^= 1 << turn.random.randrange(4)
            path.write_bytes(data)


@fault(3, "testbed")
def flip_bit_in_marks(turn):
    _lose_node_disk(turn, _flip_marks)


@fault(3, "testbed")
def corrupt_running_node(turn):
    """Large files are removed, not changed, since a worker that has one mapped trusts it."""
    node = turn.node("disks")
    turn.await_two_copies()
    sizes = {}
    for path in node.disk.glob("packs-1/*/*.*"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    time.sleep(0.5)  # All that is to be harmed has then been written, and is remembered whole.
    turn.testbed.remember_disk(node)
    turn.strike(node.name)
    for path, size in sizes.items():
        with contextlib.suppress(OSError):
            if path.suffix[1:].isdigit():
                path.unlink()
            elif path.suffix == ".log":
                with open(path, "r+b", buffering=0) as file:
                    for at in turn.random.sample(range(size), min(size, 2000)):
                        os.pwrite(file.fileno(), b"?", at)
    time.sleep(1)
    turn.linger()
    node.kill()  # Nothing else makes it check what no task has read.
    node.start()


def _destroy(turn, node):
    turn.await_two_copies()
    node.kill()
    turn.testbed.remember_disk(node)
    turn.testbed.replace(node)


@fault(2, "testbed")
def destroy_node(turn):
    node = turn.node("disks")
    turn.strike(node.name)
    _destroy(turn, node)


@fault(0.6, "testbed")
def destroy_nodes_with_no_master(turn):
    """Lose one node after another. Only the heads can repair in between."""
    nodes = turn.random.sample(turn.testbed.nodes, 3)
    turn.claim("disks", *nodes)
    jobs = turn.all_jobs()
    turn.strike(" ".join(node.name for node in nodes))
    for job in jobs:
        stop_script(job)
    for node in nodes:
        _destroy(turn, node)


@fault(1, "testbed")
def drain_node(turn):
    node = turn.node("disks", "network", *turn.testbed.heads)
    turn.testbed.await_ready([*turn.testbed.heads, node])
    turn.strike(node.name)
    drain = turn.testbed.command("drain", node.name)
    if "too few nodes" in drain.stderr:  # Other faults have the rest.
        return
    if drain.returncode:
        raise Trouble(f"the drain of {node.name} failed: {drain.stderr}")
    node.wait()
    turn.testbed.replace(node)


@fault(3, "testbed", "isolated")
def fill_disks(turn):
    small = [node for node in turn.testbed.nodes if node.small]
    nodes = turn.random.sample(small, turn.random.randint(1, len(small)))
    turn.claim(*nodes)
    turn.strike(" ".join(node.name for node in nodes))
    for node in nodes:
        turn.callback((node.drive / "ballast").unlink)
        with contextlib.suppress(OSError), open(node.drive / "ballast", "wb", 0) as ballast:
            while True:
                ballast.write(bytes(2**20))
    time.sleep(1)
    turn.linger()
