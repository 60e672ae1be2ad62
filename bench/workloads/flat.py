"""Independent tiny tasks, submitted one call at a time and read back in one sync."""

from stopwatch import Run

import tessel


@tessel.task
def square(number):
    return number * number


run = Run()
run.start()
futures = [square(number) for number in range(run.seed, run.seed + run.size)]
submitting = run.elapsed()
squares = tessel.sync(futures)
wall = run.stop()
run.finish(
    squares,
    submitted_per_s=run.size / submitting,
    completed_per_s=run.size / wall,
    sync_s=wall - submitting,
)
