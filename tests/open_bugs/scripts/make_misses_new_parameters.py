#: Wrong answers
#: `make` in a task can keep the last build, though its input has changed. Use `make -B`.
#: Varies: only a sleep orders it.
#: Shows: another stdout: exit status 0
"""The script rewrites a parameter file before each call, whose task runs `make`. Some calls keep the last build.

It passes with a barrier after each call (`--args control`).
"""

import subprocess
import sys
import time
from pathlib import Path

from tessel import barrier, task

CONTROL = "control" in sys.argv


@task
def build_and_run():
    time.sleep(0.5)
    subprocess.run(["make", "-s"], check=True)
    return Path("model").read_text()


Path("Makefile").write_text("model: parameters.h\n\tcat parameters.h > model\n")
results = []
for value in range(8):
    time.sleep(0.05)
    Path("parameters.h").write_text(str(value))
    results.append(build_and_run())
    if CONTROL:
        barrier()
print(results)
