"""Members step a large state. Each history is reduced, some are summed, and a few are kept."""

import json
import os
import sys
import time
import zlib
from pathlib import Path

import model
import numpy as np
from sleeps import timed_sleep

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task

settings = json.loads(sys.argv[1])
MEMBERS, YEARS, SECONDS = settings["members"], settings["years"], settings["step_seconds"]
REPEATS, SUM_EVERY, KEEP_EVERY = settings["repeats"], settings["sum_every"], settings["keep_every"]


@task
def spin_up(member: int) -> np.ndarray:
    return np.tile(model.start(model.forcing(), member), REPEATS)


@task
def step(state: ReadWrite[np.ndarray], member: int, year: int, history: WriteFile) -> tuple:
    began, _ = timed_sleep(model.step_seconds(SECONDS, member, year))
    spent = time.thread_time()
    model.advance(state, member, year)
    state.tofile(history)
    return began, time.thread_time() - spent, zlib.crc32(os.uname().nodename.encode())


@task
def diagnose(history: ReadFile) -> tuple:
    spent = time.thread_time()
    return int(model.digest(np.memmap(history, float, "r"))), time.thread_time() - spent


@task
def add_to_mean(total: Accumulate[np.ndarray], history: ReadFile) -> None:
    total += np.fromfile(history)


Path("kept").mkdir(exist_ok=True)
total, steps, diagnoses = np.zeros(model.PERIOD * REPEATS), [], []
for member in range(MEMBERS):
    state = spin_up(member)
    for year in range(1, YEARS + 1):
        is_kept = year == YEARS and member % KEEP_EVERY == 0
        history = f"kept/member{member:06d}.bin" if is_kept else tessel.scratch("history.bin")
        steps.append(step(state, member, year, history))
        diagnoses.append(diagnose(history))
        if year % SUM_EVERY == 0:
            add_to_mean(total, history)
del state, history

tessel.sync(total).tofile("total.bin")
(began, stepping, machines), (digests, diagnosing) = (
    zip(*tessel.sync(r), strict=True) for r in (steps, diagnoses)
)
np.array(began).tofile("times.bin")
np.array(machines, np.uint32).tofile("machines.bin")
np.array(digests, np.uint64).tofile("digests.bin")
np.array([sum(stepping) + sum(diagnosing)]).tofile("cpu.bin")
