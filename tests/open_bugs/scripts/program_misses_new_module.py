#: Wrong answers
#: A Python program in a task misses a module that an earlier task has written. Declare the file.
#: Varies: only a sleep orders it.
#: Shows: another stdout: exit status 0
"""A task writes a module. A later task's Python program fails to import it, and uses its default.

It passes with a barrier between the calls (`--args control`).
"""

import subprocess
import sys
import time
from pathlib import Path

from tessel import barrier, task

CONTROL = "control" in sys.argv


@task
def tune():
    time.sleep(3)
    Path("tuned.py").write_text("albedo = 0.31\n")


@task
def simulate():
    return subprocess.check_output([sys.executable, "model.py"], text=True).strip()


Path("model.py").write_text(
    "try:\n    from tuned import albedo\nexcept ImportError:\n    albedo = 0.3\nprint(albedo)\n"
)
tune()
if CONTROL:
    barrier()
print(simulate())
