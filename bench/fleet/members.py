"""An ensemble as a scientist writes it: member by member, with files, renames and a mean field."""

import json
import os
import sys
from pathlib import Path

import model
import numpy as np
from sleeps import timed_sleep

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task

settings = json.loads(sys.argv[1])
MEMBERS, YEARS, SECONDS = settings["members"], settings["years"], settings["step_seconds"]
REPEATS, RESTART_EVERY = settings["repeats"], settings["restart_every"]
SUM_EVERY, KEEP_EVERY = settings["sum_every"], settings["keep_every"]


@task
def spin_up(member: int, forcing: ReadFile) -> dict:
    return {"sea": np.tile(model.start(np.fromfile(forcing), member), REPEATS), "began": []}


@task
def step(state: ReadWrite[dict], config: dict, history: WriteFile) -> None:
    member, year = config["member"], config["year"]
    began, _ = timed_sleep(model.step_seconds(SECONDS, member, year))
    state["began"].append(began)
    model.advance(state["sea"], member, year)
    state["sea"].tofile(history)


@task
def diagnose(history: ReadFile) -> float:
    return float(np.fromfile(history).max())


@task
def add_to_mean(total: Accumulate[np.ndarray], history: ReadFile) -> None:
    total += np.fromfile(history)


@task
def write_restart(state: dict, path: WriteFile) -> None:
    state["sea"].tofile(path)


@task
def note_times(times: Accumulate[list], state: dict) -> None:
    times.append(np.array(state["began"]).tobytes())


model.forcing().tofile("forcing.bin")
Path("restarts").mkdir(exist_ok=True)
total, times = np.zeros(model.PERIOD * REPEATS), []
for member in range(MEMBERS):
    config, peaks = {"member": member}, []
    restart = f"restarts/member{member:06d}.bin" if member % KEEP_EVERY == 0 else "restart.bin"
    state = spin_up(member, "forcing.bin")
    for year in range(1, YEARS + 1):
        config["year"] = year
        step(state, config, "history.bin")
        peaks.append(diagnose("history.bin"))
        if year % SUM_EVERY == 0:
            add_to_mean(total, "history.bin")
        if year % RESTART_EVERY == 0 or year == YEARS:
            write_restart(state, "restart.tmp")
            os.replace("restart.tmp", restart)
            print(f"member {member} year {year}: peak {max(peaks):.6f}, restart written")
    note_times(times, state)

tessel.sync(total).tofile("total.bin")
Path("times.bin").write_bytes(b"".join(tessel.sync(times)))
