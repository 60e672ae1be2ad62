"""Each step writes a new scratch file, which is reduced to a pair, and sometimes summed."""

import marks
import numpy as np

import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task

YEARS, SUM_EVERY = 9, 9
PER_MEMBER = 2 * YEARS + 1 + YEARS // SUM_EVERY


@task
def spin_up(member: int) -> np.ndarray:
    return np.full(36, float(member))


@task
def step(state: ReadWrite[np.ndarray], year: int, history: WriteFile) -> None:
    state += year
    state.tofile(history)


@task
def diagnose(history: ReadFile) -> tuple:
    field = np.fromfile(history)
    return len(field), float(field[0])


@task
def add(total: Accumulate[np.ndarray], history: ReadFile) -> None:
    total += np.fromfile(history)


def submit(first, calls):
    total, pairs = np.zeros(36), []
    for member in range(first // PER_MEMBER, (first + calls) // PER_MEMBER):
        state = spin_up(member)
        for year in range(1, YEARS + 1):
            history = tessel.scratch("history.bin")
            step(state, year, history)
            pairs.append(diagnose(history))
            if year % SUM_EVERY == 0:
                add(total, history)
    return lambda: (tessel.sync(pairs), float(tessel.sync(total)[0]))


def expected(first, calls):
    members = range(first // PER_MEMBER, (first + calls) // PER_MEMBER)
    pairs = [(36, m + y * (y + 1) / 2) for m in members for y in range(1, YEARS + 1)]
    return pairs, sum(value for _, value in pairs[YEARS - 1 :: YEARS])


answers = marks.run(submit)
marks.check(answers == [expected(0, marks.WARM), expected(marks.WARM, marks.CALLS)])
