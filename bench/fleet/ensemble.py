"""One researcher's script: chains of steps, member by member, or independent tasks.

Each task notes when it ran, so the use of slots is measured without asking Tessel. The script
checks its answer against a plain loop, and writes its figures to the file named by `out`.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np
import psutil
from sleeps import busy_by_second, timed_sleep

import tessel
from tessel import ReadWrite

PRIME = 2**61 - 1
CHECKED_FIELDS = 3


def length(member, step, seconds, spread):
    return seconds * (1 + spread * ((member * 7919 + step * 104_729) % 1000) / 1000)


def mix(digest, step):
    return (digest * 31 + step) % PRIME


def diffuse(field, sweeps):
    for _ in range(sweeps):
        field = 0.5 * field + 0.25 * (np.roll(field, 1) + np.roll(np.sin(field), -1))
    return field


@tessel.task
def alone(member, seconds):
    return mix(member, 0), timed_sleep(seconds)


@tessel.task
def alone_in_one_number(member, seconds):
    began, _ = timed_sleep(seconds)
    return int(began * 1000) * 2**20 + mix(member, 0) % 2**20


@tessel.task
def spin_up(member):
    return {"digest": member, "spans": []}


@tessel.task
def advance(state: ReadWrite[dict], step, seconds):
    state["digest"] = mix(state["digest"], step)
    state["spans"].append(timed_sleep(seconds))


@tessel.task
def integrate(field, member, cells, sweeps):
    began, spent = time.time(), time.thread_time()
    field = diffuse(np.linspace(0, member, cells) if field is None else field[0], sweeps)
    return field, (began, time.thread_time() - spent)


@tessel.task
def diagnose(field):
    return float(field[0].sum()), field[1]


def independent(members, seconds, spread=0):
    futures = [alone(member, length(member, 0, seconds, spread)) for member in range(members)]
    yield
    results = tessel.sync(futures)
    yield
    assert [digest for digest, _ in results] == [mix(member, 0) for member in range(members)]
    yield [span for _, span in results]


def numbers(members, seconds):
    futures = [alone_in_one_number(member, seconds) for member in range(members)]
    yield
    results = tessel.sync(futures)
    yield
    assert all((result - mix(member, 0)) % 2**20 == 0 for member, result in enumerate(results))
    yield [(result // 2**20 / 1000, seconds) for result in results]


def rounds(members, count, seconds):
    """A solver's loop: it gives up all its cores at each sync."""
    results = []
    for _ in range(count):
        results += tessel.sync([alone(member, seconds) for member in range(members)])
    yield
    yield
    assert [digest for digest, _ in results] == [mix(m, 0) for m in range(members)] * count
    yield [span for _, span in results]


def chains(members, steps, seconds, spread=0):
    states = []
    for member in range(members):
        state = spin_up(member)
        for step in range(steps):
            advance(state, step, length(member, step, seconds, spread))
        states.append(state)
    yield
    states = tessel.sync(states)
    yield
    for digest, state in enumerate(states):
        for step in range(steps):
            digest = mix(digest, step)
        assert (state["digest"], len(state["spans"])) == (digest, steps)
    yield [span for state in states for span in state["spans"]]


def fields(members, steps, cells, sweeps):
    """Real work. Each step's field is stored, since two tasks read it. Spans are CPU time."""
    sums = []
    for member in range(members):
        field = None
        for _ in range(steps):
            field = integrate(field, member, cells, sweeps)
            sums.append(diagnose(field))
    yield
    sums = tessel.sync(sums)
    yield
    for member in range(0, members, -(-members // CHECKED_FIELDS)):
        field = np.linspace(0, member, cells)
        for step in range(steps):
            field = diffuse(field, sweeps)
            assert sums[member * steps + step][0] == float(field.sum())
    yield [span for _, span in sums]


def master_peak_mb():
    statuses = [Path(f"/proc/{one.pid}/status").read_text() for one in psutil.Process().children()]
    return max(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses) // 977


settings = json.loads(sys.argv[1])
out, shape = Path(settings.pop("out")), globals()[settings.pop("shape")]
phases, called = shape(**settings), time.time()
next(phases)
submitted = time.time()
next(phases)
synced = time.time()
starts, lengths = np.array(next(phases)).T
figures = {
    "width": settings["members"],
    "tasks": len(starts),
    "task_seconds": lengths.sum(),
    "called": called,
    "last_call": submitted,
    "first_start": starts.min(),
    "last_end": (starts + lengths).max(),
    "synced": synced,
    "master_peak_mb": master_peak_mb(),
    "busy": busy_by_second(starts, lengths),
}
out.write_text(json.dumps(figures))
