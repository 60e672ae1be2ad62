"""Short members, whose steps are reduced to numbers that the script keeps."""

import marks
import numpy as np

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task

YEARS, CELLS = 9, 250
PER_MEMBER = 2 * YEARS + 2


@task
def spin_up(member: int) -> np.ndarray:
    return np.arange(CELLS) * 1e-3 + member


@task
def step(state: ReadWrite[np.ndarray], config: dict, history: WriteFile) -> None:
    state += config["year"] * config["rate"]
    state.tofile(history)


@task
def diagnose(history: ReadFile) -> float:
    return float(np.fromfile(history)[0])


@task
def add(total: Accumulate[np.ndarray], history: ReadFile) -> None:
    total += np.fromfile(history)


def submit(first, calls):
    total, peaks, config = np.zeros(CELLS), [], {}
    for member in range(first // PER_MEMBER, (first + calls) // PER_MEMBER):
        state = spin_up(member)
        for year in range(YEARS):
            config["year"], config["rate"] = year, 1 / (1 + member)
            step(state, config, "history.bin")
            peaks.append(diagnose("history.bin"))
        add(total, "history.bin")
    return lambda: (tessel.sync(peaks), float(tessel.sync(total)[0]))


def expected(first, calls):
    total, peaks = 0.0, []
    for member in range(first // PER_MEMBER, (first + calls) // PER_MEMBER):
        state = float(member)
        for year in range(YEARS):
            state += year * (1 / (1 + member))
            peaks.append(state)
        total += state
    return peaks, total


answers = marks.run(submit)
marks.check(answers == [expected(0, marks.WARM), expected(marks.WARM, marks.CALLS)])
