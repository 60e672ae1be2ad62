"""Waves of equal tasks, with a sync after each, while the harness may slow a node down."""

from stopwatch import Run, pause

import tessel


@tessel.task
def member(number, mean, seconds):
    pause(seconds, sliced=True)
    return (31 * number + mean) % 1009


run = Run()
width, means, times = round(run.tasks_a_slot * run.slots), [run.seed], []
run.start()
for _ in range(run.size):
    began = run.elapsed()
    results = tessel.sync([member(number, means[-1], run.seconds) for number in range(width)])
    means.append(sum(results) // width)
    times.append(run.elapsed() - began)
run.stop()
run.rate(run.size * width, run.size * width * run.seconds)
run.finish(means, longest_wave_s=max(times), median_wave_s=sorted(times)[run.size // 2])
