"""Uneven jobs at once on a few small nodes, each with a stand-in for the kernel's killer.

    python -m bench.crowd [--libraries top --jobs 5 --memory 1536 --members 240 --seconds 4]

Nothing restarts a node that is killed. Each job's answer is checked against the oracle.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from bench.crowd.killer import Killer

HERE, MB = Path(__file__).parent, 2**20
ORACLE = HERE.parents[1] / "tests" / "oracle"
Process = subprocess.Popen[bytes]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m bench.crowd", description=__doc__)
    add = parser.add_argument
    add("--python", default=sys.executable, help="the one whose Tessel is measured")
    add("--nodes", type=int, default=3)
    add("--slots", type=int, default=32)
    add("--memory", type=int, default=1024, help="MiB for each node")
    add("--peers", type=int, default=400, help="idle connections to each node")
    add("--port", type=int, default=7700, help="the head's; the nodes take the next")
    add("--jobs", type=int, default=10)
    add("--members", type=int, default=300, help="job n has this over n + 5, unless it is alone")
    add("--years", type=int, default=3)
    add("--seconds", type=float, default=3.0, help="of a step")
    add("--grow", type=int, default=0, help="MiB that a step grows to")
    add("--libraries", choices=["numpy", "top", "inside"], default="numpy", help="see study.py")
    add("--spinners", type=int, default=0, help="processes that share the first node's one core")
    add("--limit", type=float, default=180.0, help="seconds")
    return parser.parse_args()


class Crowd:
    def __init__(self, options: argparse.Namespace, top: Path, stack: contextlib.ExitStack) -> None:
        self._options, self._top, self._stack = options, top, stack
        self._env = os.environ | {"TESSEL_HOME": str(top / "home")}
        self._env |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        text = (HERE / "study.py").read_text()
        (top / "study.py").write_text(re.sub(rf"# (\w+, )?{options.libraries}(, \w+)?: ", "", text))

    def start_cluster(self) -> list[Process]:
        options, cluster = self._options, self._top / "cluster"
        self._tessel("init", "init", "--head", f"127.0.0.1:{options.port}").wait()
        self._tessel("head", "head")
        self._await_nodes(0)
        ports = [str(options.port + 1 + number) for number in range(options.nodes)]
        sizes = "--slots", str(options.slots), "--memory", f"{options.memory}MiB"
        nodes = [
            self._tessel(port, "node", "--name", port, "--machine", port, "--port", port, *sizes)
            for port in ports
        ]
        self._await_nodes(options.nodes)
        self._start("peers", str(HERE / "peers.py"), str(cluster), str(options.peers), *ports)
        while not self.output("peers"):
            time.sleep(0.1)
        return nodes

    def starve(self, node: Process) -> None:
        core = {max(os.sched_getaffinity(0))}
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            os.sched_setaffinity(int(thread), core)
        for number in range(self._options.spinners):
            spinner = self._start(f"spinner{number}", "-S", "-c", "while True: pass")
            os.sched_setaffinity(spinner.pid, core)

    def count_losses(self) -> int:
        """Return how often a job or the head has taken a node for dead."""
        texts = [path.read_text() for path in self._top.glob("*.err")]
        return sum(text.count("lost node") + text.count("gone silent") for text in texts)

    def start_job(self, job: int) -> Process:
        return self._tessel(f"job{job}", "run", *self._arguments(job, self._options.seconds))

    def is_right(self, job: int) -> bool:
        words, env = [sys.executable, *self._arguments(job, 0)], {"PYTHONPATH": str(ORACLE)}
        answer = subprocess.check_output(words, env=self._env | env, cwd=self._top, text=True)
        return self.output(f"job{job}") == answer

    def least_seconds(self) -> float:
        options = self._options
        lengths = [
            np.random.default_rng(job).uniform(0.7, 1.3, (self._members(job), options.years))
            for job in range(options.jobs)
        ]
        work = sum(each.sum() for each in lengths) / options.nodes / options.slots
        return float(options.seconds * max(work, *(each.sum(axis=1).max() for each in lengths)))

    def output(self, name: str) -> str:
        return (self._top / f"{name}.out").read_text()

    def _members(self, job: int) -> int:
        return int(self._options.members // (job + 5 if self._options.jobs > 1 else 1))

    def _arguments(self, job: int, seconds: float) -> list[str]:
        words = self._members(job), self._options.years, seconds, job, self._options.grow
        return [str(self._top / "study.py"), *map(str, words)]

    def _await_nodes(self, count: int) -> None:
        deadline = time.monotonic() + self._options.limit
        while time.monotonic() < deadline:
            time.sleep(1)
            words = "-m", "tessel", "status", "--json", f"--cluster={self._top}/cluster"
            text = subprocess.run([self._options.python, *words], capture_output=True).stdout
            state = json.loads(text) if text else {"heads": [], "nodes": []}
            if sum(each["ready"] for each in state["heads"] + state["nodes"]) > count:
                return
        sys.exit("the cluster has not started; is its port free?")

    def _tessel(self, name: str, command: str, *words: str) -> Process:
        return self._start(name, "-m", "tessel", command, f"--cluster={self._top}/cluster", *words)

    def _start(self, name: str, *words: str) -> Process:
        (folder := self._top / name).mkdir()
        with open(f"{folder}.out", "w") as out, open(f"{folder}.err", "w") as err:
            command = [self._options.python, *words]
            process = subprocess.Popen(command, stdout=out, stderr=err, cwd=folder, env=self._env)
        return self._stack.enter_context(_ending(process))


@contextlib.contextmanager
def _ending(process: Process) -> Iterator[Process]:
    try:
        yield process
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(5)
        process.kill()
        process.wait()


def main() -> None:
    options = parse()
    with (
        tempfile.TemporaryDirectory(prefix="crowd-", ignore_cleanup_errors=True) as top,
        contextlib.ExitStack() as stack,
    ):
        crowd = Crowd(options, Path(top), stack)
        nodes = crowd.start_cluster()
        if options.spinners:
            crowd.starve(nodes[0])
        killers = [Killer(node.pid, options.memory * MB) for node in nodes]
        began, jobs = time.monotonic(), list(map(crowd.start_job, range(options.jobs)))
        while (seconds := time.monotonic() - began) < options.limit:
            if all(job.poll() is not None for job in jobs):
                break
            if sum(node.poll() is None for node in nodes) < 2:  # No job can go on.
                break
            time.sleep(0.5)
            for killer in killers:
                killer.look()
        finished = [number for number, job in enumerate(jobs) if job.poll() == 0]
        losses = crowd.count_losses()
        stack.close()
        right = sum(map(crowd.is_right, finished))
    killed = sum((killer.killed for killer in killers), Counter[str]())
    peak = max(killer.peak for killer in killers) / MB / options.memory
    print(
        f"{right} of {options.jobs} jobs right in {seconds:.1f} s (limit"
        f" {crowd.least_seconds():.1f} s); peak {peak:.0%} of --memory; killed {dict(killed)};"
        f" {losses} losses"
    )
    sys.exit(right < options.jobs)


main()
