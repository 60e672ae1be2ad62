"""Run the main job in real time, with a real script, master, head and TLS, and modelled nodes.

The default is 499,200 calls on 100 nodes of 64 slots. It takes three cores and two minutes. A node
that dies breaks its connections, and is not replaced. The answer is checked, and the last line has
the figures.

With `--kill-at` and `--keep DIR`, it stops at the kill, and leaves the job and the nodes' store
there. Each later run with the same size and `--keep DIR` resumes from a copy of that,
and with `--kill-at` again, replaces it after that share more of the steps.
"""

import argparse
import asyncio
import gc
import json
import math
import os
import pickle
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import defaultdict
from contextlib import nullcontext, suppress
from pathlib import Path

import psutil
import uvloop

from bench.clusters import TESSEL
from bench.tours import model
from bench.tours.nodes import Fleet, Node
from tessel.head.roster import SETTLING_SECONDS
from tessel.net.background import spawn
from tessel.net.cluster import Cluster
from tessel.net.connection import listen, pulse_between_reads
from tessel.net.head_client import HeadClient
from tessel.protocol import nodes
from tessel.protocol.heads import Member, Needs, NodeStatus
from tessel.system import processor

BLACKOUT_SECONDS = 12
STUDY = Path(__file__).with_name("study.py")


class RealTimeFleet(Fleet):
    now = property(lambda _: time.time())

    def __init__(self, slots):
        super().__init__(slots)
        self.packs = defaultdict(set)  # By name.
        self.names = {}  # By address.

    def later(self, seconds, action):
        asyncio.get_running_loop().call_later(seconds, action)


class Machine:
    health = 1.0

    async def start(self, fleet, cluster, credentials, name, slots):
        self._fleet, self._slots, self.node, self._lines = fleet, slots, None, []
        self._door, port = await listen(("127.0.0.1", 0), credentials, nodes.ToNode, self._opened)
        member = Member(name, name, ("127.0.0.1", port), slots, 2**38, False, processor.kind())
        self._heads, self._packs = HeadClient(cluster), fleet.packs[name]
        fleet.names[member.address] = name
        self._heads.join(member, Path(name), lambda: NodeStatus(0, 0, 0, {}), lambda jobs: None)
        return self

    def die(self):
        self.node.die()
        self._door.cancel()
        self._heads.close()
        for line in self._lines:
            line.abort(ConnectionError())

    def _opened(self, line):
        def on_message(message):
            match message:
                case nodes.Attach():
                    self.node = Node(self._fleet, self._slots, line.send)
                    self.node.health, line.on_close = self.health, self.node.die
                    line.send(nodes.Attached(sorted(self._packs), message.epoch, nodes.Position()))
                    line.send(nodes.Usage(0, 0, 0, 2**40))
                case nodes.Read(request, _, extent):
                    line.send(nodes.Reply(request, self._fleet.store.get(extent)))
                case nodes.Discard() | nodes.Stop():
                    line.close()
                case nodes.Open(pack, partner):
                    self._packs.add(pack)
                    self._fleet.packs[self._fleet.names.get(partner)].add(pack)
                    self.node.on_message(message)
                case nodes.Hold(pack):
                    self._packs.add(pack)
                    self.node.on_message(message)
                case _:
                    self.node.on_message(message)

        self._lines.append(line)
        line.on_message = on_message


async def watch(script, fleet, machines, options, most_steps=math.inf):
    """Kill nodes until the script has ended, or run so many. Return its master's CPU seconds."""
    master, seconds, luck = None, 0.0, random.Random(0)
    began = shown_at = died_at = fleet.now
    while script.poll() is None and fleet.counts["steps"] < most_steps:
        await asyncio.sleep(0.1)
        with suppress(psutil.Error):
            children = () if master else psutil.Process(script.pid).children(recursive=True)
            master = next((each for each in children if "tessel.master" in each.cmdline()), master)
            for name, process in ("script_mb", psutil.Process(script.pid)), ("master_mb", master):
                size = process.memory_info().rss // 10**6 if process else 0
                fleet.counts[name] = max(fleet.counts[name], size)
            seconds = sum(master.cpu_times()[:2]) if master else 0.0
        if fleet.now > began + options.blackout_at and not fleet.counts["blackouts"]:
            fleet.counts["blackouts"] += 1
            time.sleep(BLACKOUT_SECONDS)
        if not fleet.full_at:
            fleet.counts["master_cpu_until_full_s"] = round(seconds, 1)
        if fleet.now > died_at + options.death_every:
            died_at = fleet.now
            luck.choice([each for each in machines if each.node and each.node.is_alive]).die()
            fleet.counts["deaths"] += 1
        if fleet.now > shown_at + 10:
            shown_at, busy = fleet.now, fleet.busy / fleet.slots
            print(
                f"s={shown_at - began:.0f} busy={busy:.0%} master_cpu_s={seconds:.1f}",
                *(f"{name}={fleet.counts[name]}" for name in ("script_mb", "master_mb")),
                flush=True,
            )
    return seconds


async def start_machines(fleet, cluster, options):
    credentials, machines, listed = cluster.credentials(), [], []
    for number in range(options.nodes):
        name = f"node{number}"
        machines.append(await Machine().start(fleet, cluster, credentials, name, options.slots))
        await asyncio.sleep(0.005)
    watcher = HeadClient(cluster)
    watcher.watch_members(lambda members: listed.append(len(members)))
    while len(machines) not in listed:
        await asyncio.sleep(0.2)
    watcher.close()
    await asyncio.sleep(SETTLING_SECONDS)  # A head that has just started holds jobs back so long.
    return machines


async def start_rivals(cluster, options):
    """Other users, who ask the head for all the slots, and never use their shares."""
    await asyncio.sleep(options.rivals_at)
    needs = Needs(options.nodes * options.slots, 1, [])
    for number in range(options.rivals):
        HeadClient(cluster).seek_grants(f"rival{number}", lambda: needs, lambda claims: None)


async def measure(folder, options):
    def on_fault(_, context):
        if isinstance(context.get("exception"), OSError):  # Of a connection, whose owner hears.
            return
        traceback.print_exception(context.get("exception") or RuntimeError(context["message"]))
        os.kill(os.getpid(), signal.SIGINT)

    asyncio.get_running_loop().set_exception_handler(on_fault)
    fleet, size = RealTimeFleet(options.nodes * options.slots), (options.members, options.years)
    if (folder / "store").exists():
        fleet.store, fleet.packs = pickle.loads((folder / "store").read_bytes())
    machines = await start_machines(fleet, Cluster(folder / "cluster"), options)
    spawn(start_rivals(Cluster(folder / "cluster"), options))
    for machine in machines[: options.sick]:
        machine.health = 1 / 6
    flags = ["--quiet", *["--keep"] * bool(fleet.store)]  # A copy of a job has no undo log.
    words = "run", *flags, "--cluster", folder / "cluster", STUDY, *size
    command = list(map(str, [*TESSEL, *words, options.seconds, options.outer]))
    (folder / "work").mkdir(exist_ok=True)
    with open(folder / "log", "w") as log:
        if options.kill_at:
            fleet.haste, began = options.haste, time.time()
            script = subprocess.Popen(command, cwd=folder / "work", stdout=log, stderr=log)
            try:
                await watch(script, fleet, machines, options, options.kill_at * math.prod(size))
            finally:
                script.kill()
            print(f"slots_full_s={max(0, fleet.full_at - began):.1f}", flush=True)
            await asyncio.sleep(1)
            if options.keep:
                (folder / "store").write_bytes(pickle.dumps((fleet.store, fleet.packs)))
                return
            fleet.full_at, fleet.haste = 0.0, 1.0
            print("The script is killed. All times now count from its second start.", flush=True)
        began = time.time()
        script = subprocess.Popen(command, cwd=folder / "work", stdout=log, stderr=log)
        try:
            master_seconds = await watch(script, fleet, machines, options)
        finally:
            script.kill()
    seconds, lines = time.time() - began, (folder / "log").read_text().splitlines()
    if model.expected(*size) not in lines:
        sys.exit("\n".join(["The answer is wrong or missing.", *lines[-40:]]))
    phases = (line.split()[1:] for line in lines if line.startswith("phase"))
    figures = {f"{name}_s": float(when) - began for name, when, _ in phases}
    lengths = model.lengths(*size, options.seconds)
    ideal = max(lengths.sum() * (options.rivals + 1) / fleet.slots, lengths.sum(axis=1).max())
    figures |= {
        "slots_full_s": max(0, fleet.full_at - began),
        "last_step_s": fleet.last_step_at - began,
        "wall_s": seconds,
        "end_s": began + seconds - fleet.last_step_at,
        "ideal_s": ideal,
        "share_of_achievable_pct": 100 * ideal / seconds,
        "master_pct_of_a_core": 100 * master_seconds / seconds,
        "master_us_a_call": 1e6 * master_seconds / (options.members * (2 * options.years + 2)),
    }
    print(
        json.dumps(dict(fleet.counts) | {name: round(value, 1) for name, value in figures.items()})
    )


def main():
    parser = argparse.ArgumentParser("python -m bench.tours", description=__doc__)
    for name, default in ("nodes", 100), ("slots", 64), ("members", 19_200), ("years", 12):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=2.75, help="a step's mean")
    parser.add_argument("--outer", choices=["member", "year"], default="member", help="loop")
    parser.add_argument("--death-every", type=float, default=math.inf, metavar="S")
    parser.add_argument("--sick", type=int, default=0, help="nodes that use a sixth of their slots")
    add = parser.add_argument
    add("--blackout-at", type=float, default=math.inf, metavar="S", help="stop all nodes for 12 s")
    add("--rivals", type=int, default=0, help="other users, each with an equal share")
    add("--rivals-at", type=float, default=0, metavar="S", help="when they come")
    parser.add_argument("--kill-at", type=float, help="resume after this share of the steps")
    add("--haste", type=float, default=1.0, help="speed the steps up so much before the kill")
    add("--keep", type=Path, metavar="DIR", help="where a killed job is kept for many resumes")
    parser.add_argument("--port", type=int, default=23_000, help="the first of the head's three")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    gc.disable()  # Its pauses would stop all nodes at once.
    pulse_between_reads()
    os.umask(0o022)  # The nodes' reports assume it.
    is_resumed = options.keep and (options.keep / "saved").exists()
    if options.keep:
        live, saved = options.keep.resolve() / "live", options.keep / "saved"
        shutil.rmtree(live, ignore_errors=True)
        shutil.copytree(saved, live) if is_resumed else live.mkdir(parents=True)
    with nullcontext(live) if options.keep else tempfile.TemporaryDirectory() as folder:
        os.environ["TESSEL_HOME"] = f"{folder}/home"
        place = "--cluster", f"{folder}/cluster"
        address = "--head=127.0.0.1:{}:{}:{}".format(*range(options.port, options.port + 3))
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if not is_resumed:
            subprocess.run([*TESSEL, "init", *place, "--tls", address], check=True, **quiet)
        head = subprocess.Popen([*TESSEL, "head", *place, "--name", "head0"], **quiet)
        try:
            uvloop.run(measure(Path(folder), options))
        finally:
            head.terminate()
            head.wait()
    if options.keep and options.kill_at:
        shutil.rmtree(saved, ignore_errors=True)
        shutil.copytree(live, saved)  # A job would follow a folder that was renamed.


main()
