"""Tasks that name their own files: each alone, or in chains where each reads the last one's."""

from pathlib import Path

from stopwatch import Run, pause

import tessel


@tessel.task
def simulate(last, name, seconds):
    pause(seconds)
    Path(name).write_text(f"{Path(last).read_text()[-50:] if last else ''} {name}")
    return name


run = Run()
run.start()
finals = []
for member in range(run.seed, run.seed + run.size // run.steps):
    last = None
    for step in range(run.steps):
        last = simulate(last, f"m{member}-{step}.txt", run.seconds)
    finals.append(last)
finals = tessel.sync(finals)
tessel.barrier()
run.stop()
run.rate(run.size, run.size * run.seconds, run.steps * run.seconds)
run.finish([Path(name).read_text() for name in finals])
