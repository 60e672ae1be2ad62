"""One serial chain over a two-key dict, which each link changes in place or returns anew."""

from stopwatch import Run

import tessel
from tessel import ReadWrite

PRIME = 2**61 - 1


@tessel.task
def update(total: ReadWrite[dict], number):
    total["count"] += 1
    total["hash"] = (total["hash"] * 31 + number) % PRIME


@tessel.task
def updated(total, number):
    return {"count": total["count"] + 1, "hash": (total["hash"] * 31 + number) % PRIME}


run = Run()
total = {"count": 0, "hash": run.seed}
run.start()
if run.in_place:
    for number in range(run.size):
        update(total, number)
else:
    for number in range(run.size):
        total = updated(total, number)
total = tessel.sync(total)
run.finish(total, us_per_link=1e6 * run.stop() / run.size)
