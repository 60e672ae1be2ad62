#: Wrong answers
#: A task misses a scratch file whose path it has only from another task's result. Keep the path in the script.
#: Shows: another stdout: exit status 0
"""A task returns its scratch path, and the next takes that result with no mode. It finds no file there.

It passes if the script keeps the paths too (`--args control`).
"""

import sys

from tessel import WriteFile, scratch, task

CONTROL = "control" in sys.argv


@task
def spin_up(restart: WriteFile, member):
    restart.write_text(str(10 + member))
    return restart


@task
def forecast(restart):
    return int(restart.read_text()) if restart.exists() else 0


kept, results = [], []
for member in range(4):
    path = scratch("restart")
    if CONTROL:
        kept.append(path)
    results.append(forecast(spin_up(path, member)))
print(results)
