"""One tiny task and its sync, over and over."""

import statistics

from stopwatch import Run

import tessel


@tessel.task
def square(number):
    return number * number


run = Run()
squares, latencies = [], []
run.start()
for number in range(run.seed, run.seed + run.size):
    began = run.elapsed()
    squares.append(tessel.sync(square(number)))
    latencies.append(run.elapsed() - began)
run.stop()
cuts = statistics.quantiles(latencies, n=100)
run.finish(squares, p50_ms=1e3 * cuts[49], p99_ms=1e3 * cuts[98])
