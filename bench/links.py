"""Run workloads on nodes with slow links, each in a network namespace of this machine. Needs root.

Options that are not listed here go to `python -m bench`. It also prints what each node received.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil
from msgspec.structs import replace

from bench.clusters import TESSEL, live_nodes
from tessel.net.cluster import Cluster
from tessel.system.errors import ClusterError
from tests.promises.network import PrivateNetwork

_START_SECONDS = 120


def _count_nodes(cluster: Path) -> int:
    try:
        return len(live_nodes(cluster))
    except (ClusterError, OSError):
        return 0


def main() -> int:
    parser = argparse.ArgumentParser("python -m bench.links", description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--mbit", type=int, default=200, help="of each node's link, each way")
    given, rest = parser.parse_known_args()
    limit = f"root tbf rate {given.mbit}mbit burst 128k latency 20ms".split()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tessel-links-")))
        network, place = PrivateNetwork(folder / "spaces"), ["--cluster", str(folder / "cluster")]
        stack.callback(lambda: subprocess.run(["umount", *(folder / "spaces").iterdir()]))

        def start(prefix: list[str], *words: str) -> None:
            member = subprocess.Popen([*prefix, *TESSEL, *words, *place], stderr=subprocess.DEVNULL)
            stack.callback(member.wait)
            stack.callback(member.terminate)

        address, at_home = network.add_machine()
        init = [*TESSEL, "init", *place, f"--head={address}:7000:7001:7002"]
        subprocess.run(init, check=True, capture_output=True)
        cluster = Cluster(folder / "cluster")
        cluster.save(replace(cluster.settings(), tls=False))  # It would hide the links' limit.
        start(at_home, "head", "--name", "head0")
        links = [f"to{number + 2}" for number in range(given.nodes)]
        for link in links:
            address, prefix = network.add_machine()
            subprocess.run(["tc", "qdisc", "add", "dev", link, *limit], check=True)
            subprocess.run([*prefix, "tc", "qdisc", "add", "dev", "out", *limit], check=True)
            names = "--name", link, "--machine", link, "--host", address
            start(prefix, "node", "--slots", str(given.slots), *names)
        deadline = time.monotonic() + _START_SECONDS
        while _count_nodes(folder / "cluster") < given.nodes:
            if time.monotonic() > deadline:
                sys.exit("the nodes did not all start")
            time.sleep(0.5)
        status = subprocess.run([*at_home, sys.executable, "-m", "bench", *rest, *place]).returncode
        counters = psutil.net_io_counters(pernic=True)
        received = [counters[link].bytes_sent / 1e6 for link in links]
        print(f"MB into a node: mean {statistics.mean(received):.0f}, most {max(received):.0f}")
    return status


if __name__ == "__main__":
    sys.exit(main())
