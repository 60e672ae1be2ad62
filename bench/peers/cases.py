"""The timed cases. Started by run.py as `cases.py PEER VARIANT CASE SIZE RESULT_FILE`."""

import json
import os
import re
import statistics
import sys
from collections.abc import Callable
from functools import partial, reduce
from pathlib import Path
from time import perf_counter
from typing import Any

import numpy as np
import psutil
import tasks
from peer import SLOTS, Function, Peer, start

Metrics = dict[str, float]

MEMBERS = 64
SUMMED_MEMBERS, SUMMING_SECONDS = 256, 0.3
STENCIL_WIDTH = 16
STENCIL_SECONDS = 0.001
BROADCAST_WORDS = 64_000_000  # 512 MB


def check(correct: bool) -> None:
    if not correct:
        raise SystemExit("wrong answer")


def call(function: Function, *args: Any) -> Any:
    """Stand in for `Peer.submit` in the sequential reference run."""
    return function(*args)


def warm_up(peer: Peer) -> None:
    """Return once as many workers as there are slots have imported the tasks and run one."""
    pids: set[int] = set()
    while len(pids) < SLOTS:
        pids.update(peer.gather(peer.map(tasks.worker_pid, range(4 * SLOTS))))


def control_plane(peer: Peer) -> list[int]:
    """List the driver and the peer's schedulers. The PID namespace hides all other runs."""
    return [psutil.Process().pid] + [
        process.pid
        for process in psutil.process_iter(["cmdline"])
        if any(part in " ".join(process.info["cmdline"] or ()) for part in peer.control_processes)
    ]


def peak_rss(pids: list[int]) -> int:
    status = "".join(Path(f"/proc/{pid}/status").read_text() for pid in pids)
    return 1024 * sum(map(int, re.findall(r"VmHWM:\s+(\d+)", status)))


def flat(peer: Peer, count: int) -> Metrics:
    pids = control_plane(peer)
    for pid in pids:
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets the peak to the current RSS.
    idle_rss = peak_rss(pids)
    begin = perf_counter()
    handles = peer.map(tasks.square, range(count))
    submitting = perf_counter() - begin
    values = peer.gather(handles)
    wall = perf_counter() - begin
    rss = peak_rss(pids)
    check(values == [i * i for i in range(count)])
    return {
        "wall_s": wall,
        "submitted_per_s": count / submitting,
        "completed_per_s": count / wall,
        "peak_rss_mb": rss / 1e6,
        "rss_bytes_per_task": (rss - idle_rss) / count,
        "control_processes": len(pids),
    }


def chain(peer: Peer, links: int) -> Metrics:
    empty = {"count": 0, "hash": 0}
    begin = perf_counter()
    [total] = peer.gather([peer.fold(tasks.accumulate, empty, range(links))])
    wall = perf_counter() - begin
    check(total == reduce(tasks.accumulate, range(links), empty))
    return {"wall_s": wall, "us_per_link": 1e6 * wall / links}


def ensemble(peer: Peer, steps: int, seconds: float) -> Metrics:
    def script(submit: Function, pause: float) -> list[Any]:
        finals = []
        for member in range(MEMBERS):
            state = None
            for step in range(steps):
                state = submit(tasks.advance, state, member, step, pause)
            finals.append(state)
        return finals

    begin = perf_counter()
    states = peer.gather(script(peer.submit, seconds))
    wall = perf_counter() - begin
    check(np.array_equal(states, script(call, 0)))
    rate = MEMBERS * steps / wall
    metrics = {"wall_s": wall, "tasks_per_s": rate}
    if seconds:
        metrics["efficiency_pct"] = 100 * rate * seconds / SLOTS
    return metrics


def summing(peer: Peer, steps: int) -> Metrics:
    """Fields stay in memory, and one task adds all of a member's, in order."""

    def script(submit: Function, pause: float) -> Any:
        total = 0.0
        for member in range(SUMMED_MEMBERS):
            state, fields = np.arange(1000.0) + member, []
            for _ in range(steps):
                state = submit(tasks.step, state, pause)
                fields.append(submit(tasks.field_of, state))
            total = submit(tasks.add_fields, total, *fields)
        return total

    begin = perf_counter()
    [total] = peer.gather([script(peer.submit, SUMMING_SECONDS)])
    wall = perf_counter() - begin
    check(np.array_equal(total, script(call, 0)))
    efficiency = 100 * SUMMED_MEMBERS * steps * SUMMING_SECONDS / SLOTS / wall
    return {"wall_s": wall, "efficiency_pct": efficiency}


def stencil(peer: Peer, steps: int) -> Metrics:
    def script(submit: Function, pause: float) -> list[Any]:
        row: list[Any] = list(range(STENCIL_WIDTH))
        for _ in range(steps):
            row = [
                submit(tasks.relax, row[i - 1], row[i], row[(i + 1) % STENCIL_WIDTH], pause)
                for i in range(STENCIL_WIDTH)
            ]
        return row

    begin = perf_counter()
    values = peer.gather(script(peer.submit, STENCIL_SECONDS))
    wall = perf_counter() - begin
    check(values == script(call, 0))
    rate = STENCIL_WIDTH * steps / wall
    efficiency = 100 * rate * STENCIL_SECONDS / SLOTS
    return {"wall_s": wall, "tasks_per_s": rate, "efficiency_pct": efficiency}


def broadcast(peer: Peer, readers: int) -> Metrics:
    array = np.arange(BROADCAST_WORDS, dtype=np.uint64)
    begin = perf_counter()
    handles = peer.broadcast(tasks.checksum, array, readers)
    submitting = perf_counter() - begin
    values = peer.gather(handles)
    wall = perf_counter() - begin
    total = tasks.checksum(array, 0)
    check(values == [total + i for i in range(readers)])
    return {"wall_s": wall, "share_and_submit_s": submitting}


def roundtrip(peer: Peer, count: int) -> Metrics:
    latencies = []
    for i in range(count):
        begin = perf_counter()
        values = peer.gather([peer.submit(tasks.square, i)])
        latencies.append(perf_counter() - begin)
        check(values == [i * i])
    cuts = statistics.quantiles(latencies, n=100)
    return {"wall_s": sum(latencies), "p50_ms": 1e3 * cuts[49], "p99_ms": 1e3 * cuts[98]}


def startup(peer: Peer, _size: int) -> Metrics:
    """Run one task and shut down. run.py times the whole process."""
    check(peer.gather([peer.submit(tasks.square, 7)]) == [49])
    peer.close()
    return {}


CASES: dict[str, Callable[[Peer, int], Metrics]] = {
    "flat": flat,
    "flat-10x": flat,
    "chain": chain,
    "chain-actor": chain,
    **{f"ensemble-{ms}ms": partial(ensemble, seconds=ms / 1e3) for ms in (50, 5, 1, 0)},
    "summing": summing,
    "stencil": stencil,
    "broadcast": broadcast,
    "roundtrip": roundtrip,
    "startup": startup,
}


def main() -> None:
    name, variant, case, size, result_file = sys.argv[1:]
    peer = start(name, variant)
    if case != "startup":
        warm_up(peer)
    Path(result_file).write_text(json.dumps(CASES[case](peer, int(size))))
    if case != "startup":
        os._exit(0)  # Skips a slow, untimed shutdown; the PID namespace ends the peer with us.


if __name__ == "__main__":
    main()
