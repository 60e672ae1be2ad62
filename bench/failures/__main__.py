"""What a failure costs: one job on a fresh cluster of processes, each a machine of its own.

    python -m bench.failures death slow slow-steps slow-tours quarter script late [--python OTHER]

The job checks its own answer. Its time runs from the end of a warm-up to its last result.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench.clusters import BenchmarkFailed, live_nodes
from tessel.core.hosts import ring_rank

Process = subprocess.Popen[str]


@dataclass
class Case:
    study: str  #: Its arguments.
    nodes: int = 8
    slots: int = 4
    slow: int = 0
    fault_at: float = 0.0  #: Seconds, or if under 1, a part of the time with no fault.
    deaths: int = 0  #: Their disks go too. With none, the fault kills the script and its master.
    again_at: float = 0.0  #: Seconds, for the same fault a second time.
    are_replaced: bool = False
    script: str = "study.py"


CASES = {
    "death": Case("32 1 30 0", fault_at=6, deaths=1),
    "slow": Case("128 1 10 0.3", slow=1),
    "slow-steps": Case("64 10 2 0.3", slow=1),
    "slow-tours": Case("256 10 2 0.3", slots=16, slow=1),
    "quarter": Case("256 12 2 0.5 files", nodes=16, fault_at=50, deaths=4, are_replaced=True),
    "drain": Case(
        "512 6 6 0.5 files", slots=32, fault_at=10, again_at=84, deaths=1, are_replaced=True
    ),
    "script": Case("32 1 30 0", fault_at=24),
    "late": Case("32 30 30", fault_at=0.8, deaths=1, script="long_wave.py"),
    "late-saved": Case("32 30 30 saves", fault_at=0.8, deaths=1, script="long_wave.py"),
    "saved": Case("32 30 30 saves", script="long_wave.py"),
    "late-narrow": Case("4 30 30 saves", 4, 1, fault_at=0.8, deaths=1, script="long_wave.py"),
}


class Rig:
    def __init__(self, options: argparse.Namespace, case: Case, top: Path) -> None:
        self._options, self._case, self._top = options, case, top
        self._env = os.environ | {"TESSEL_HOME": str(top / "home"), "OMP_NUM_THREADS": "1"}
        self._numbers, self._nodes = itertools.count(), dict[str, Process]()
        self._all: list[Process] = []
        self._timers: list[threading.Timer] = []
        (top / "work").mkdir()

    def start(self) -> None:
        self._tessel("init", "--head", f"127.0.0.1:{self._options.port}").wait()
        self._tessel("head")
        for number in range(self._case.nodes):
            self._add_node(is_slow=number < self._case.slow)
        for _ in range(300):
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                if len(live_nodes(self._top / "cluster")) == self._case.nodes:
                    return
        raise BenchmarkFailed("the cluster has not started; are its ports free?")

    def play(self) -> str:
        case, began, wall, least = self._case, 0.0, 0.0, 0.0
        study = str(Path(__file__).with_name(case.script))
        words = "run", "--quiet", study, *case.study.split(), *["burn"] * self._options.burn
        for _ in range(1 + bool(case.fault_at and not case.deaths)):
            script = self._tessel(*words, errors=subprocess.PIPE)
            for line in script.stderr or ():
                if line.startswith("start") and not began:
                    began, (work, longest) = time.monotonic(), map(float, line.split()[1:])
                    least = max(work / case.nodes / case.slots, longest)
                    if case.fault_at:
                        seconds = case.fault_at * (least if case.fault_at < 1 else 1)
                        self._timers = [
                            threading.Timer(each, self._strike, [script])
                            for each in filter(None, (seconds, case.again_at))
                        ]
                        for timer in self._timers:
                            timer.start()
                elif line.startswith("stop"):
                    wall = time.monotonic() - began
                elif not line.startswith("start"):
                    print(f"  at {time.monotonic() - began:.1f} s: {line}", end="", flush=True)
            script.wait()
        if script.returncode:
            raise BenchmarkFailed(f"the job ended with status {script.returncode}")
        return f"{wall:.1f} s; {least:.1f} s with no fault or overhead"

    def stop(self) -> None:
        for timer in self._timers:
            timer.cancel()
        for process in self._all:
            process.kill()
            process.wait()

    def _strike(self, script: Process) -> None:
        """Two of several victims are partners, or the deaths might lose nothing."""
        if not self._case.deaths:
            for process in (top := psutil.Process(script.pid)), *top.children():
                process.kill()
            return
        draw, ring = random.Random(self._options.seed), sorted(self._nodes, key=ring_rank)
        first = draw.randrange(len(ring))
        pair = [ring.pop(first), ring.pop(first % len(ring))]
        for name in [*pair, *draw.sample(ring, len(ring))][: self._case.deaths]:
            self._nodes.pop(name).kill()
            threading.Timer(1, shutil.rmtree, [self._top / name, True]).start()
            if self._case.are_replaced:
                self._add_node()

    def _add_node(self, *, is_slow: bool = False) -> None:
        number, slots = next(self._numbers), self._case.slots
        name, prefix = f"n{number}", ["nice", "-n", "1"] * is_slow
        if self._options.burn:  # Each node has its own cores.
            cores = sorted(os.sched_getaffinity(0))[number % self._case.nodes * slots :][:slots]
            prefix += ["taskset", "-c", ",".join(map(str, cores))]
        words = ["--name", name, "--machine", name, "--slots", str(slots), "--memory", "64GB"]
        words += ["--host", "127.0.0.1", "--port", str(self._options.port + 1 + number)]
        words += ["--data-dir", str(self._top / name)]
        self._nodes[name] = self._tessel("node", *words, prefix=prefix)

    def _tessel(
        self,
        command: str,
        *words: str,
        prefix: list[str] | None = None,
        errors: int = subprocess.DEVNULL,
    ) -> Process:
        line = [*(prefix or ()), self._options.python, "-m", "tessel", command]
        line += [f"--cluster={self._top}/cluster", *words]
        work, output = self._top / "work", subprocess.DEVNULL
        process = subprocess.Popen(
            line, stdout=output, stderr=errors, cwd=work, env=self._env, text=True
        )
        self._all.append(process)
        return process


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.failures", description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--python", default=sys.executable, help="the one whose Tessel is measured")
    parser.add_argument("--port", type=int, default=7700, help="the head's; nodes take the next")
    parser.add_argument("--seed", type=int, default=0, help="for choosing the nodes that die")
    parser.add_argument("--burn", action="store_true", help="compute; it needs a core a slot")
    options = parser.parse_args()
    for name in options.cases:
        with tempfile.TemporaryDirectory(prefix="failures-", ignore_cleanup_errors=True) as top:
            rig = Rig(options, CASES[name], Path(top))
            try:
                rig.start()
                print(f"{name}: {rig.play()}", flush=True)
            finally:
                rig.stop()


main()
