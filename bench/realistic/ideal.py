"""How long a scheduler with no overhead would take.

It knows the whole graph, moves data for free, never idles a slot while a task is ready, and never
interrupts a task. It is simulated with two orders of ready tasks, and the faster one counts:
program order, and longest remaining chain first. The second knows each function's mean duration,
but not which calls will be slow, as no real scheduler could.
"""

import heapq
import re
from collections import defaultdict
from dataclasses import dataclass
from statistics import fmean
from typing import Any

from bench.realistic.table import Flow


@dataclass(frozen=True)
class Task:
    function: str
    seconds: float
    needs: frozenset[int]  # Positions of earlier tasks.


@dataclass(frozen=True)
class Ideal:
    program_order: float
    longest_chain: float
    work_per_slot: float
    critical_path: float

    @property
    def seconds(self) -> float:
        return min(self.program_order, self.longest_chain)

    @property
    def bound(self) -> float:
        return max(self.work_per_slot, self.critical_path)


def graph(calls: list[dict[str, Any]], flows: dict[str, Flow], scale: float) -> list[Task]:
    makers: dict[str, list[int]] = defaultdict(list)
    tasks = []
    for position, call in enumerate(calls):
        flow, loops = flows[call["task"]], call["loops"]
        needs = frozenset(one for name in flow.needs for one in makers[_fill(name, loops)])
        tasks.append(Task(call["task"], call["work"] + scale * call["sleep"], needs))
        for name in flow.makes:
            makers[_fill(name, loops)].append(position)
    return tasks


def ideal(tasks: list[Task], slots: int) -> Ideal:
    durations = defaultdict(list)
    for task in tasks:
        durations[task.function].append(task.seconds)
    means = {function: fmean(seconds) for function, seconds in durations.items()}
    expected = _chains(tasks, [means[task.function] for task in tasks])
    return Ideal(
        program_order=_simulate(tasks, slots, [0.0] * len(tasks)),
        longest_chain=_simulate(tasks, slots, expected),
        work_per_slot=sum(task.seconds for task in tasks) / slots,
        critical_path=max(_chains(tasks, [task.seconds for task in tasks])),
    )


def _fill(name: str, loops: dict[str, int]) -> str:
    return re.sub(r"{(\w+)(\+\d+)?}", lambda at: str(loops[at[1]] + int(at[2] or 0)), name)


def _chains(tasks: list[Task], seconds: list[float]) -> list[float]:
    """Return the length of the longest chain that starts with each task."""
    chains = list(seconds)
    for position in reversed(range(len(tasks))):
        for need in tasks[position].needs:
            chains[need] = max(chains[need], seconds[need] + chains[position])
    return chains


def _simulate(tasks: list[Task], slots: int, urgency: list[float]) -> float:
    followers = defaultdict(list)
    for position, task in enumerate(tasks):
        for need in task.needs:
            followers[need].append(position)
    missing = [len(task.needs) for task in tasks]
    ready = sorted((-urgency[at], at) for at, count in enumerate(missing) if not count)
    running: list[tuple[float, int]] = []
    now = 0.0
    while ready or running:
        while ready and len(running) < slots:
            _, position = heapq.heappop(ready)
            heapq.heappush(running, (now + tasks[position].seconds, position))
        now, position = heapq.heappop(running)
        for follower in followers[position]:
            missing[follower] -= 1
            if not missing[follower]:
                heapq.heappush(ready, (-urgency[follower], follower))
    return now
