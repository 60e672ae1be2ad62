"""What the cases share: their size, and the marks at which they wait to be measured."""

import os
import sys
import time

import tessel
from tessel.ambient.installed._inventory import count_looks

CALLS, GATE, SLOTS, ANSWERS = map(int, sys.argv[1:5])
WARM = 400  # Calls before the first mark. A line's first calls cost more.


@tessel.task
def hold(gate):
    try:
        while True:
            os.kill(gate, 0)
            time.sleep(0.05)
    except ProcessLookupError:
        pass


def mark(name):
    os.write(2, f"@ {name} {time.monotonic()} {count_looks()}\n".encode())
    os.read(ANSWERS, 1)


def run(submit):
    """`submit(first, calls)` makes that many calls, and returns what gets their answer."""
    answers = [submit(0, WARM)()]
    tessel.barrier()
    for _ in range(SLOTS * bool(GATE)):  # No slot is free until all calls are in.
        hold(GATE)
        time.sleep(0.3)
    mark("start")
    answer = submit(WARM, CALLS)
    mark("submitted")
    answers.append(answer())
    tessel.barrier()
    mark("done")
    return answers


def check(is_right):
    mark("right" if is_right else "wrong")
