"""A periodic row of 16 cells, in which each task reads three cells of the row before."""

from stopwatch import Run, pause

import tessel

PRIME = 2**61 - 1
WIDTH = 16


@tessel.task
def relax(left, centre, right, seconds):
    pause(seconds)
    return (3 * left + 5 * centre + 7 * right + 1) % PRIME


run = Run()
row = list(range(run.seed, run.seed + WIDTH))
run.start()
for _ in range(run.size):
    row = [relax(row[i - 1], row[i], row[(i + 1) % WIDTH], run.seconds) for i in range(WIDTH)]
row = tessel.sync(row)
run.stop()
run.rate(WIDTH * run.size, WIDTH * run.size * run.seconds, run.size * run.seconds)
run.finish(row)
