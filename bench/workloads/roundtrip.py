"""One tiny task and its sync, over and over."""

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
latencies.sort()
p50, p99 = (1e3 * latencies[run.size * percent // 100] for percent in (50, 99))
run.finish(squares, p50_ms=p50, p99_ms=p99)
