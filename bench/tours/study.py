"""The main job: members step a state, rewrite one history path, and add its last field to a sum.

Arguments: members, years, a step's mean seconds, and `member` or `year` for the outer loop.
Standard error gets the times of the script's phases.
"""

import sys
import time

import numpy as np
from model import CELLS, advance, digest, lengths, start

from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, sync, task


@task
def spin_up(member: int) -> np.ndarray:
    return start(member)


@task
def step(state: ReadWrite[np.ndarray], config: dict, history: WriteFile) -> None:
    time.sleep(config["seconds"])
    advance(state, config["year"])
    state.tofile(history)


@task
def diagnose(history: ReadFile) -> float:
    return float(np.fromfile(history)[-1])


@task
def add(total: Accumulate[np.ndarray], history: ReadFile) -> None:
    total += np.fromfile(history)


def note(phase):
    print(f"phase {phase} {time.time():.2f} {time.process_time():.1f}", file=sys.stderr, flush=True)


def main(members, years, seconds, outer):
    times, total, config = lengths(members, years, seconds).tolist(), np.zeros(CELLS), {}
    states, peaks = {}, [None] * (members * years)
    order = [(member, year) for member in range(members) for year in range(years)]
    note("first_call")
    for member, year in sorted(order, key=lambda pair: pair[1]) if outer == "year" else order:
        if year == 0:
            states[member] = spin_up(member)
        config["year"], config["seconds"] = year, times[member][year]
        step(states[member], config, "history.bin")
        peaks[member * years + year] = diagnose("history.bin")
        if year == years - 1:
            add(total, "history.bin")
            del states[member]
    note("last_call")
    peaks = sync(peaks)
    note("peaks")
    total = sync(total)
    note("total")
    print(digest(total, peaks))


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), sys.argv[4])
