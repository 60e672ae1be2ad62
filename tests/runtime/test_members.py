"""Rare turns of events inside a master or a node."""

import asyncio
import os
import socket
import subprocess
import sys
from unittest import mock

import msgspec
import uvloop

from tessel.core.copies import Copies
from tessel.core.extents import Extents
from tessel.core.hosts import Host
from tessel.core.step import Outbox
from tessel.core.writers import Writers
from tessel.launch import templates
from tessel.node import memory
from tessel.node.workers import WorkerPool, _Worker
from tessel.protocol import template
from tessel.protocol.files import Late, LateWrite
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Extent, Seal
from tessel.protocol.work import Kind, Setup, Work
from tests.simulator.world import World, scaled_down
from tests.support.clusters import running_cluster
from tests.support.commands import Command
from tests.support.scripts import write_files

BUGGY_MEMBER = """
import asyncio
from tessel.net.loop import run_and_exit

async def main():
    asyncio.get_running_loop().call_soon(lambda: 1 / 0)
    await asyncio.sleep(0.01)

run_and_exit(main())
"""

BUSY_MEMBER = """
import select
from itertools import islice
from tessel.core.graph import Graph
from tessel.core.extents import Extents
from tessel.net.connection import Credentials, KeepAlive, connect, listen
from tessel.net.loop import run_and_exit

async def main():
    key, peers, graph = Credentials(bytes(32)), [], Graph(Extents(), None)
    _, port = await listen(("127.0.0.1", 0), key, KeepAlive, peers.append)
    connection = await connect(("127.0.0.1", port), key, KeepAlive, peers.append)
    graph.edges.previous[1] = graph.versions.last_edge[1] = 1  # A version with endless readers.
    heard = select.poll()
    heard.register(connection._transport.get_extra_info("socket"), select.POLLIN)
    while not heard.poll(0):
        sum(islice(graph.readers(1), 100_000))

run_and_exit(main())
"""

BRACED_MEMBER = """
import asyncio
from tessel.net.connection import SILENCE_LIMIT_BEATS, Credentials, connect, listen
from tessel.protocol.nodes import Ping

async def main():
    key, peers, heard = Credentials(bytes(32)), asyncio.Queue(), asyncio.Event()
    _, port = await listen(("127.0.0.1", 0), key, Ping, peers.put_nowait)
    other, master = [await connect(("127.0.0.1", port), key, Ping, id) for _ in range(2)]
    other.on_message = lambda _: heard.set()
    master.brace(20)
    (await peers.get()).send(Ping())
    await heard.wait()
    for _ in range(SILENCE_LIMIT_BEATS + 10):
        other._beat()
    assert not other.closed
    for _ in range(20):
        other._beat()
    assert other.closed

asyncio.run(main())
"""


def test_a_member_is_heard_from_while_one_event_takes_it_long():
    with Command([sys.executable, "-c", BUSY_MEMBER]) as member:
        assert member.wait() == 0, str(member)


def test_a_bug_ends_a_member_even_if_its_log_is_full():
    with open("/dev/full", "w") as log:
        assert subprocess.run([sys.executable, "-c", BUGGY_MEMBER], stderr=log).returncode == 70


def test_a_cancelled_unit_may_report_after_its_draining_node_was_told_to_seal():
    outbox = Outbox()
    copies, sent = Copies(Extents(), outbox, ("master", 0)), outbox.step.to_nodes
    writers = Writers(1, copies, outbox)
    hosts = [Host(Member(name, name, (name, 1), 1, 1)) for name in "abc"]
    for host in hosts:
        copies.join(host, [])
        writers.join(host)
    writers.prepare(hosts[0], 0.0)
    hosts[0].member = msgspec.structs.replace(hosts[0].member, draining=True)
    writers.tick(1.0)
    writers.wrote(hosts[0], [Extent(sent[0][1].pack, 0, 1, 1)])
    assert sent[1:] == [(hosts[0], Seal())]


@scaled_down()
def test_a_node_that_lost_its_grant_through_a_spell_of_trouble_is_asked_for_again(tmp_path):
    world = World(0, tmp_path, nodes=3)
    world.start_run()
    clock, master = world.clock, world.run.master
    clock.run_until(lambda: master.roster.all_connected, 10)
    host = master.copies.hosts["0"]
    world.run.do(lambda: world.run.take_grant({"1": 1, "2": 1}))
    clock.run_until(lambda: False, clock.now + 30)

    while not master.roster.demand(master.now).avoid:
        clock.run_until(lambda: not host.benched_until, clock.now + 10)
        host.bench(master.now)
    clock.run_until(lambda: False, clock.now + 30)

    assert not master.roster.demand(master.now).avoid


def test_a_node_with_over_a_thousand_open_files_can_start_workers(tmp_path):
    crowded = (
        "import os, resource, runpy;"
        "resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096));"
        "[os.open('/dev/null', os.O_RDONLY) for _ in range(1100)];"
        "runpy.run_module('tessel', run_name='__main__')"
    )
    script = "import tessel\nprint(tessel.sync(tessel.task(cores=3)(lambda: 7)()))"
    write_files(tmp_path / "work", {"script.py": script})
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        words = "node", "--cluster", cluster.folder, "--name", "wide", "--slots", 3
        with Command([sys.executable, "-c", crowded, *words]) as node:
            node.wait_for(lambda: len(cluster.status()["nodes"]) == 3, "the node to join")
            outcome = cluster.runner.run(tmp_path / "work")
    assert outcome.stdout == "7\n" and "Traceback" not in outcome.stderr, str(outcome)


def test_a_template_that_is_slow_to_start_gets_every_order_of_a_wide_node(tmp_path, monkeypatch):
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)  # By default, it holds 278 orders.
    stderr, writer = os.pipe()
    process = mock.Mock(**{"stderr.fileno.return_value": stderr})
    monkeypatch.setattr(templates, "start", lambda _: (process, ours, {}))
    session, units = mock.Mock(**{"attach.setup": Setup({}, b"")}), range(40)

    async def scenario():
        pool = WorkerPool(session, tmp_path)
        for unit in units:
            pool.start(unit, Kind("a", 0, b""), Work(b"", []))
        for unit in units:
            pool.kill(unit)
        packets = [await asyncio.to_thread(theirs.recv, 4096) for _ in range(1 + 2 * len(units))]
        pool.close()
        return list(map(template.decode_order, packets[1:]))

    with theirs, open(stderr), open(writer, "w"):
        assert uvloop.run(scenario()) == [*map(template.Fork, units), *map(template.Kill, units)]
    assert not session.on_worker.called


def test_the_pages_of_a_task_and_its_program_are_walked_only_if_they_may_be_too_many(monkeypatch):
    """For a node full of large models, each round of walks would take seconds."""
    model = "import time; data = b'x' * 50_000_000; print('ready', flush=True); time.sleep(600)"
    walk = mock.Mock(wraps=memory._proportional_bytes)
    monkeypatch.setattr(memory, "_proportional_bytes", walk)
    with Command(["sh", "-c", '"$0" -c "$1"; true', sys.executable, model]) as task:
        task.wait_for(lambda: task.stdout, "the model to start")
        for limit, walks in (10**9, 0), (10**6, 2):
            assert 50_000_000 < memory.private_bytes(task.pid, limit) < 100_000_000
            assert walk.call_count == walks


def test_a_braced_member_may_be_silent_for_longer_to_all_of_its_peers():
    with Command([sys.executable, "-c", BRACED_MEMBER]) as member:
        assert member.wait() == 0, str(member)


def test_an_idle_worker_with_helpers_ends_only_after_a_last_look(tmp_path):
    async def dismiss():
        pool, worker = WorkerPool(session := mock.Mock(), tmp_path), _Worker(0, has_helpers=True)
        pool._workers[0], pool._idle = worker, [worker]
        pool.end_idle()
        assert pool._workers and not pool._idle
        pool._on_news(worker, late := LateWrite(Late.LOST, 1, b"notes", b"", "saver", 1))
        pool._on_news(worker, *worker.unsent)
        assert not pool._workers
        session.line.send.assert_called_once_with(late)
        pool.close()

    asyncio.run(dismiss())
