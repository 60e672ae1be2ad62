"""Measure a large cluster: one that is up (--cluster), or one made on this machine.

Each row prints a line of JSON. With --cluster, several machines can each run a --part of a crowd;
gather their --out folders into one, and ask for the row `judge`.
"""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.clusters import TESSEL
from bench.fleet import expected, model, studies
from bench.fleet.judge import judge_crowd, judge_machines, judge_one, judge_study
from bench.fleet.local import VICTIMS, LocalCluster
from bench.fleet.users import run, run_crowd, running
from bench.fleet.watch import Watch


class Rows:
    def __init__(self, options, local):
        self._options, self._local = options, local
        self._cluster = str(local.path if local else options.cluster.absolute())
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

    def realistic(self, out):
        """One member-major ensemble of --tasks, with files, renames, prints and a mean field."""
        options, years = self._options, self._options.years or 6
        every = {"restart_every": options.restart_every or years, "keep_every": options.keep_every}
        every["sum_every"] = options.sum_every or years
        each = 2 + 2 * years + years // every["sum_every"] + -(-years // every["restart_every"])
        members = math.ceil(options.tasks / each)
        size = members, years, self._slots, self._seconds, options.field_bytes or 2000
        settings = studies.settings_for(*size, **every, window=options.window)
        print(settings, file=sys.stderr)
        with Watch(self._cluster, options.look_every) as watch:
            ran = studies.run_members(self._cluster, out, "one", settings, options.kill_master)
        studies.check_members(out, "one", settings)
        ideal = expected.ideal_seconds(expected.lengths(settings), self._slots)
        return judge_study(ran, ideal, self._slots, watch)

    def realistic_crowd(self, out):
        """Thirty uneven scripts of that kind, with about --tasks in all."""
        options, (part, parts) = self._options, self._options.part
        size = self._slots, self._seconds, options.tasks, options.field_bytes or 2000
        users = dict(list(studies.crowd(*size, options.keep_every))[part::parts])

        def run_one(user):
            kill_after = options.kill_master if user == "user00" else 0
            studies.run_members(self._cluster, out, user, users[user], kill_after)

        with Watch(self._cluster, options.look_every), ThreadPoolExecutor(len(users)) as pool:
            list(pool.map(run_one, users))
        for user, settings in users.items():
            studies.check_members(out, user, settings)
        return self.judge(out) if parts == 1 else {"checked": len(users)}

    def terabytes(self, out):
        """--terabytes of 13 MB histories. All are reduced, some summed, and a few kept."""
        options, years = self._options, self._options.years or 12
        field_bytes = options.field_bytes or 13 * 10**6
        members = math.ceil(options.terabytes * 1e12 / field_bytes / years)
        size = members, years, self._slots, self._seconds, field_bytes
        every = {"sum_every": options.sum_every or 6, "keep_every": options.keep_every}
        settings = studies.settings_for(*size, **every, window=options.window)
        print(settings, file=sys.stderr)
        with Watch(self._cluster, options.look_every) as watch:
            ran = studies.run(self._cluster, out, "one", "fields.py", settings, options.kill_master)
        print(f"ran in {ran['synced'] - ran['launched']:.1f} s; checking", file=sys.stderr)
        expected.check_fields(out / "one", settings)
        field_bytes = 8 * model.PERIOD * settings["repeats"]
        kept = field_bytes * len(range(0, members, options.keep_every))
        summed = field_bytes * members * (years // every["sum_every"])
        nodes = float(np.mean([sample["nodes"] for sample in watch.samples] or options.nodes))
        sleeps = expected.ideal_seconds(expected.lengths(settings), self._slots)
        # What is summed must reach the total, and what is kept must be on two disks.
        limits = {
            "slots": sleeps * options.nodes / nodes,  # The dead count only while they lived.
            "cores": np.fromfile(out / "one/cpu.bin")[0] / (nodes * options.cores),
            "links": max((summed + 2 * kept) / nodes, kept) / (options.link_mb * 1e6),
            "disks": 2 * kept / nodes / (options.disk_mb * 1e6),
        }
        machines = np.fromfile(out / "one/machines.bin", np.uint32)
        starts = np.fromfile(out / "one/times.bin") - ran["launched"]
        phases = judge_machines(machines, starts, starts + expected.lengths(settings).ravel())
        shutil.rmtree(out / "one")
        return judge_study(ran, max(limits.values()), self._slots, watch) | phases | {
            "answer": "right",
            "mean_nodes": round(nodes, 1),
            "made_gb": round(field_bytes * members * years / 1e9, 1),
            "limits_s": {name: round(seconds, 1) for name, seconds in limits.items()},
            "stored_gb": [sample["stored_gb"] for sample in watch.samples],
            "fullest_node_gb": max((sample["fullest_gb"] for sample in watch.samples), default=0),
        }  # fmt: skip

    def judge(self, out):
        """Figures for a crowd that has run."""
        folders = out, out.with_name("realistic-crowd"), out.with_name("crowd")
        return judge_crowd(next(filter(Path.exists, folders)), self._slots)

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


def _interrupt(*_):
    studies.INTERRUPTED.set()
    raise KeyboardInterrupt


def main():
    rows = {name: row.__doc__ for name, row in vars(Rows).items() if not name.startswith("_")}
    rows["realistic-crowd"] = rows.pop("realistic_crowd")
    epilog = "rows:\n" + "\n".join(f"  {name:17}{about}" for name, about in rows.items())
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
    parser.add_argument("--tasks", type=int, default=3_000_000, help="of the realistic rows")
    parser.add_argument("--years", type=int, help="steps of a member (default 6; terabytes, 12)")
    parser.add_argument("--restart-every", type=int, help="years (default: only the last)")
    parser.add_argument("--field-bytes", type=int, help="default 2 kB, or 13 MB for terabytes")
    parser.add_argument("--kill-master", type=float, default=0, metavar="S", help="one, after S")
    parser.add_argument("--window", help="for `tessel run`, in realistic and terabytes")
    parser.add_argument("--look-every", type=float, default=10, metavar="S")
    parser.add_argument("--terabytes", type=float, default=2)
    parser.add_argument("--sum-every", type=int, help="years (default: the last; terabytes, 6)")
    parser.add_argument("--keep-every", type=int, default=50, help="members, for files that stay")
    parser.add_argument("--cores", type=float, default=1, help="real ones, on each node")
    parser.add_argument("--link-mb", type=float, default=100, help="a node's MB/s, one way")
    parser.add_argument("--disk-mb", type=float, default=200, help="a node's MB/s, synced")
    parser.add_argument("--cluster", type=Path)
    parser.add_argument("--part", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--out", type=Path, help="keep each script's figures and log here")
    options = parser.parse_args()
    if options.cluster and {"faults", "idle"} & {*options.rows}:
        parser.error("faults and idle need a cluster made here")
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, _interrupt)
    with contextlib.ExitStack() as stack:
        folder, local = Path(stack.enter_context(tempfile.TemporaryDirectory())), None
        if not options.cluster:
            local = LocalCluster(folder, options.nodes, options.slots, options.stand_ins)
            stack.enter_context(local)
        for name in options.rows:
            row = getattr(Rows(options, local), name.replace("-", "_"))
            figures = row((options.out or folder).absolute() / name)
            print(name, json.dumps(figures, separators=(",", ":")), flush=True)


main()
