"""Measure a large cluster: one that is up (--cluster), or one made on this machine.

Each row prints a line of JSON. With --cluster, several machines can each run a --part of a crowd;
gather their --out folders into one, and ask for the row `judge`.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from bench.clusters import TESSEL
from bench.fleet.judge import judge_crowd, judge_one
from bench.fleet.local import VICTIMS, LocalCluster
from bench.fleet.users import run, run_crowd, running


class Rows:
    def __init__(self, options, local):
        self._options, self._local = options, local
        self._cluster = str(local.path if local else options.cluster)
        self._slots, self._seconds = options.nodes * options.slots, options.seconds

    def short(self, out):
        """Independent tasks of 50 ms, which each return a number."""
        tasks = int(self._slots * self._seconds / 0.05)
        return self._one(out, shape="numbers", members=tasks, seconds=0.05)

    def short_tuples(self, out):
        """The same, but they return nested tuples, which cost the script more to take in."""
        tasks = int(self._slots * self._seconds / 0.05)
        return self._one(out, shape="independent", members=tasks, seconds=0.05)

    def short_chains(self, out):
        """Member-major chains of 50 ms steps, four for each slot."""
        steps = int(self._seconds / 0.05 / 4)
        return self._one(out, shape="chains", members=4 * self._slots, steps=steps, seconds=0.05)

    def long(self, out):
        """Independent tasks, of --long seconds to twice that."""
        length = self._options.long
        tasks = round(self._slots * self._seconds / (1.5 * length))
        return self._one(out, shape="independent", members=tasks, seconds=length, spread=1)

    def long_chains(self, out):
        """Member-major chains of ten such steps."""
        length = self._options.long
        members = round(self._slots * self._seconds / (15 * length))
        return self._one(out, shape="chains", members=members, steps=10, seconds=length, spread=1)

    def numpy(self, out):
        """Real work, with a 1 MB output from each step. Give each slot a real core."""
        size = {"members": 4 * self._slots, "steps": int(self._seconds / 0.1 / 4)}
        return self._one(out, shape="fields", **size, cells=131_072, sweeps=50)

    def crowd(self, out):
        """Thirty users, and a latecomer."""
        part, parts = self._options.part
        run_crowd(
            self._cluster, out, self._slots, self._seconds, self._options.shortest, part, parts
        )
        return self.judge(out) if parts == 1 else {}

    def judge(self, out):
        """Figures for a crowd that has run."""
        return judge_crowd(out.with_name("crowd") if not out.exists() else out, self._slots)

    def faults(self, out):
        """The crowd, while three nodes, a script with its master, and the first head are killed."""

        def kill_script():
            os.kill(int((out / "user02.pid").read_text()), signal.SIGKILL)

        local, victims = self._local, self._local.nodes[:VICTIMS]
        faults = [lambda node=node: local.kill(node) for node in victims]
        faults[1:1], faults[3:3] = [kill_script], [lambda: local.kill(local.heads[0])]
        for number, fault in enumerate(faults, 2):
            threading.Timer(number * self._seconds / 10, fault).start()
        return self.crowd(out)

    def behind_long(self, out):
        """Three latecomers in turn, while a job with tasks of 10 to 170 s fills the cluster."""
        settings = {"shape": "independent", "members": 20 * self._slots, "seconds": 10}
        with running(self._cluster, out, "first", settings | {"spread": 16}):
            time.sleep(20)
            figures = {}
            for user, members, count in ("one", 1, 1), ("chain", 1, 20), ("loop", 100, 20):
                late = {"shape": "rounds", "members": members, "count": count, "seconds": 0.25}
                ran = judge_one(run(self._cluster, out, user, late), self._slots)
                figures[user] = {key: ran[key] for key in ("first_task_s", "wall_s")}
        return figures

    def hot(self, out):
        """One version read on every node, beside one copy from node to node."""
        options, script = self._options, Path(__file__).with_name("hot.py")
        words = options.version_bytes, 5 * options.nodes, options.nodes, options.slots
        command = [*TESSEL, "run", "--cluster", self._cluster, script, *map(str, words)]
        lines = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()
        return {name: figures for line in lines for name, figures in json.loads(line).items()}

    def idle(self, out):
        """Percent of one core, with no job: each head with its etcd, and the mean node."""
        time.sleep(5)
        groups = [[head, *head.children()] for head in self._local.heads] + [self._local.nodes]
        before = list(map(_cpu_seconds, groups))
        time.sleep(10)
        *heads, nodes = (10 * (_cpu_seconds(g) - b) for g, b in zip(groups, before, strict=True))
        return {"heads": [round(h) for h in heads], "node": round(nodes / self._options.nodes, 2)}

    def _one(self, out, **settings):
        return judge_one(run(self._cluster, out, "one", settings), self._slots)


def _cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def main():
    rows = {name: row.__doc__ for name, row in vars(Rows).items() if not name.startswith("_")}
    epilog = "rows:\n" + "\n".join(f"  {name:14}{about}" for name, about in rows.items())
    parser = argparse.ArgumentParser(
        "python -m bench.fleet",
        None,
        __doc__,
        epilog,
        formatter_class=argparse.RawTextHelpFormatter,
    )
    parser.add_argument("rows", nargs="+", choices=rows, metavar="ROW")
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--slots", type=int, required=True, help="on each node")
    parser.add_argument("--seconds", type=float, default=60, help="a row's ideal time")
    parser.add_argument("--long", type=float, default=2, help="the least of `long` tasks, in s")
    parser.add_argument("--shortest", type=float, default=0.25, help="of a crowd's tasks, in s")
    parser.add_argument("--stand-ins", type=int, default=0, help="processes; see standins.py")
    parser.add_argument("--version-bytes", type=int, default=2 * 10**9)
    parser.add_argument("--cluster", type=Path)
    parser.add_argument("--part", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--out", type=Path, help="keep each script's figures and log here")
    options = parser.parse_args()
    if options.cluster and {"faults", "idle"} & {*options.rows}:
        parser.error("faults and idle need a cluster made here")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        folder, local = Path(stack.enter_context(tempfile.TemporaryDirectory())), None
        if not options.cluster:
            local = LocalCluster(folder, options.nodes, options.slots, options.stand_ins)
            stack.enter_context(local)
        for name in options.rows:
            figures = getattr(Rows(options, local), name)((options.out or folder) / name)
            print(name, json.dumps(figures, separators=(",", ":")), flush=True)


main()
