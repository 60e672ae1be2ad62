"""Every task writes a large file that the user keeps. The clock stops when all are in place."""

from pathlib import Path

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import WriteFile


@tessel.task
def write(path: WriteFile, number, size, seconds):
    pause(seconds)
    np.arange(number, number + size // 8, dtype=np.uint64).tofile(path)


run = Run()
paths = [Path("kept", f"{number}.bin") for number in range(run.size * run.slots)]
Path("kept").mkdir(exist_ok=True)
run.start()
for number, path in enumerate(paths, run.seed):
    write(path, number, run.output_bytes, run.seconds)
tessel.barrier()
run.stop()
run.rate(len(paths), len(paths) * run.seconds)
sums = [int(np.fromfile(path, np.uint64).sum()) for path in paths]
for path in paths:
    path.unlink()
run.finish(sums, made_mb=len(paths) * run.output_bytes / 1e6)
