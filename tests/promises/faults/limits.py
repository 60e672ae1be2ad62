"""Stories in which a job meets a limit of its site, or a node that can do only half of its work."""

import resource
import signal
import subprocess
import time

import psutil

from tests.promises.faults.desks import embedded_desk, private_desk, shared_desk, tell
from tests.promises.faults.scripts import stop_script
from tests.promises.faults.turn import fault
from tests.promises.testbed import await_recovery, is_alive
from tests.support.commands import TIMEOUT_SECONDS

OPEN_FILES = 128
STORE_BYTES, VALUE_BYTES = 40_000_000, 4_000_000
COMPLAINT_BYTES = 100_000_000
USUAL_SECONDS, CUT_SECONDS = 10, 45


@fault(0.5, "testbed")
def limit_open_files(turn):
    """The script lets go of more large values at once than its nodes may open files."""
    desk, cluster = private_desk(turn, "strains.py", ["open_files"], nodes=2, slots=4)
    nodes = [psutil.Process(node["pid"]) for node in cluster.status()["nodes"]]
    for node in nodes:
        node.rlimit(resource.RLIMIT_NOFILE, (OPEN_FILES, OPEN_FILES))
    story = tell(turn, desk)
    turn.strike(story.record["name"])

    def dead():
        return [node.pid for node in nodes if not is_alive(node)]

    story.start()
    await_recovery(lambda: dead() or not story.running, "a job with few open files")
    story.record["dead_nodes"] = dead()
    story.stop(signal.SIGKILL)


def _stored_bytes(node):
    """Read the disk, so that no node's word is taken. The files may be sparse."""
    du = subprocess.run(["du", "-sB1", f"{node['data_dir']}/packs-1"], capture_output=True)
    return int(du.stdout.split()[0]) if du.stdout else 0


@fault(0.3, "testbed")
def limit_store_size(turn):
    """What the script syncs is kept, and two copies of it cannot fit."""
    options = "--store-size", STORE_BYTES
    desk, cluster = private_desk(turn, "strains.py", ["store"], nodes=3, options=options)
    story, nodes, sizes = tell(turn, desk), cluster.status()["nodes"], []
    turn.strike(story.record["name"])
    story.start("no room")

    def ended():
        sizes.extend(map(_stored_bytes, nodes))
        return not story.running

    await_recovery(ended, "a job that does not fit")
    story.record["store"] = {"most": max(sizes), "limit": STORE_BYTES, "value": VALUE_BYTES}
    story.end()


@fault(0.7, "testbed")
def flood_standard_error(turn):
    """Tasks write 100 MB there, and its reader is slow to start, as a pager or a busy disk is."""
    story = tell(turn, embedded_desk(turn, "strains.py", ["stderr"]))
    turn.strike(story.record["name"])
    story.start(stderr=subprocess.PIPE)
    deadline = time.monotonic() + 8
    while not story.stdout and time.monotonic() < deadline:
        time.sleep(0.05)
    text = story.process.communicate(timeout=TIMEOUT_SECONDS)[1]
    # Nodes' chunks may interleave in the midst of a line, so bytes are counted, and not lines.
    story.record["stderr"] = {"written": COMPLAINT_BYTES, "arrived": text.count(b"!")}
    story.end()


@fault(0.3, "testbed", "isolated")
def cut_node_from_peers_for_long(turn):
    """The job has the cluster to itself, so that its pace before and after can be compared."""
    testbed = turn.testbed
    turn.claim("disks", "network", *testbed.members)
    for job in turn.all_jobs():
        stop_script(job)
    testbed.await_ready(testbed.members)
    node, story = turn.pick(testbed.nodes), tell(turn, shared_desk(turn, "strains.py", ["pace"]))
    pairs = [(node.address, other.address) for other in testbed.nodes if other is not node]
    pairs += [pair[::-1] for pair in pairs]
    story.start(oracle=False)
    await_recovery(lambda: story.stdout or not story.running, "a first round")
    time.sleep(USUAL_SECONDS)
    turn.strike(node.name)
    testbed.network.cut(pairs)
    cut = time.time()
    time.sleep(CUT_SECONDS)
    testbed.network.heal(pairs)
    rounds = [float(line) - cut for line in story.stop(signal.SIGKILL)["stdout"].split()]
    story.record["pace"] = {"rounds": rounds, "before": USUAL_SECONDS, "cut": CUT_SECONDS}
