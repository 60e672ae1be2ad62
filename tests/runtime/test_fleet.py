"""What only matters on hundreds of nodes, and the benchmarks that show it."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

from tessel.net import dials
from tessel.net.connection import Credentials
from tessel.protocol.nodes import Echo
from tessel.store.peers import Peers


def _bench(module, *words):
    command = [sys.executable, "-m", module, *map(str, words)]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return json.loads("{" + done.stdout.splitlines()[-1].partition("{")[2])


def test_a_member_makes_few_handshakes_at_once(monkeypatch):
    under_way, counts = set(), []

    async def connect(address, *_):
        under_way.add(address)
        counts.append(len(under_way))
        await asyncio.sleep(0)
        under_way.remove(address)
        raise ConnectionRefusedError

    async def ask_all():
        peers, answers = Peers(Credentials(b"key")), asyncio.Queue()
        for port in range(100):
            peers.ask(("peer", port), Echo(0, None), answers.put_nowait)
        return [await answers.get() for _ in range(100)]

    monkeypatch.setattr(dials, "connect", connect)
    assert asyncio.run(ask_all()) == [None] * 100
    assert len(counts) == 100 and max(counts) == 4


def test_the_rehearsal_on_paper_runs_every_step():
    figures = _bench("bench.fleet.paper", "--nodes", 3, "--slots", 4, "--members", 30)
    assert figures["wall_s"] >= 0.8 * figures["ideal_s"] and figures["outcomes"] >= 30


def test_the_realistic_ensemble_is_right_on_stand_in_nodes():
    size = "--nodes", 4, "--slots", 4, "--stand-ins", 1, "--tasks", 288, "--seconds", 1
    assert _bench("bench.fleet", "realistic", *size)["tasks"] == 288
