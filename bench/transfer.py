"""How fast one node gets 13 MB extents from another, and what that costs each in CPU time.

No task runs. One node is given the extents, and the other is asked to mirror them over and over, as
a writer would ask it. It checks each one's checksum, and syncs it. CPU time is shown for nodes on
this machine. Without --cluster, the nodes' data goes under TMPDIR.
"""

import argparse
import asyncio
import getpass
import os
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import psutil

from bench.clusters import BenchmarkFailed, fresh_cluster, live_nodes
from tessel.net.cluster import Cluster
from tessel.net.connection import Connection, connect
from tessel.net.head_client import HeadClient
from tessel.protocol import nodes
from tessel.protocol.heads import JobStatus, Member
from tessel.store.parts import checksum

_EXTENT_BYTES, _AT_ONCE = 13_000_000, 48  # Far more than the processor's cache.
_NO_POSITION: Any = getattr(nodes, "Position", int)()  # So that this runs on 0.2.0 too.


def _cpu_seconds(pid: int | None, member: Member) -> float:
    with suppress(psutil.Error):
        process = psutil.Process(pid)
        if any(link.laddr == member.address for link in process.net_connections()):
            return sum(sum(one.cpu_times()[:4]) for one in [process, *process.children()])
    return float("nan")


async def _measure(path: Path, rounds: int, runs: int) -> None:
    cluster = Cluster(path)
    pids = {node.name: node.pid for node in await asyncio.to_thread(live_nodes, path)}
    heads, user = HeadClient(cluster), getpass.getuser()
    job = await heads.open_job("bench.transfer", user, True)
    heads.report_job(job, lambda: JobStatus(0, 0, 0, 0, 0), lambda _: None)
    lists: asyncio.Queue[list[Member]] = asyncio.Queue()
    heads.watch_members(lists.put_nowait)
    pair = source, target = (await lists.get())[:2]
    answers: dict[int, asyncio.Future[bytes | None]] = {}

    def hear(message: nodes.Reply | nodes.Attached) -> None:
        if isinstance(message, nodes.Reply):
            answers.pop(message.request).set_result(message.data)

    async def attach(node: Member) -> Connection:
        expected = nodes.Reply | nodes.Attached
        line = await connect(node.address, cluster.credentials(), expected, lambda _: None)
        line.on_message = hear
        line.send(nodes.Attach(job.id, user, job.epoch, None, node.name))
        return line

    async def keep(line: Connection, extent: nodes.Extent, data: bytes | None) -> None:
        answer = answers[extent.offset] = asyncio.get_running_loop().create_future()
        line.send(nodes.Keep(extent.offset, job.id, [extent], [data], source.address))
        if await asyncio.wait_for(answer, 600) is None:
            raise BenchmarkFailed("a node did not keep an extent")

    async def mirror(extent: nodes.Extent) -> None:
        for _ in range(rounds):
            await keep(to_target, extent, None)
            to_target.send(nodes.Free([extent], [], _NO_POSITION))

    try:
        to_source, to_target, extents = await attach(source), await attach(target), []
        for number in range(_AT_ONCE):
            data, pack = os.urandom(_EXTENT_BYTES), nodes.pack_number(job.epoch, 1)
            extents.append(nodes.Extent(pack, 64 * number, len(data), checksum(data)))
            await keep(to_source, extents[-1], data)
        gigabytes = rounds * _AT_ONCE * _EXTENT_BYTES / 1e9
        for _ in range(runs):
            before = [_cpu_seconds(pids[node.name], node) for node in pair]
            began = time.perf_counter()
            await asyncio.gather(*map(mirror, extents))
            rate = gigabytes / (time.perf_counter() - began)
            after = [_cpu_seconds(pids[node.name], node) for node in pair]
            out, into = (
                (end - start) / gigabytes for start, end in zip(before, after, strict=True)
            )
            print(f"{rate:.2f} GB/s; CPU s/GB: send {out:.2f}, receive {into:.2f}", flush=True)
    finally:
        await heads.finish(job)


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.transfer", description=__doc__)
    parser.add_argument("--cluster", type=Path, help="use the first two nodes of this one")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--rounds", type=int, default=13, help="of 624 MB, in each run")
    parser.add_argument("--runs", type=int, default=3)
    given = parser.parse_args()
    with ExitStack() as stack:
        path = given.cluster
        if not path:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tessel-bench-")))
            up = ["--nodes", "2", "--slots", "1", *["--tls"] * given.tls]
            path = stack.enter_context(fresh_cluster(folder / "cluster", up))
        asyncio.run(_measure(path, given.rounds, given.runs))


if __name__ == "__main__":
    main()
