#: Wrong answers
#: A task that both reads and sets an environment variable, as `setdefault` does, misses what earlier
#: tasks set. Set it in the script.
#: Shows: another stdout: exit status 0
"""The first call's value should stand."""

import os

from tessel import sync, task


@task
def run(member):
    os.environ.setdefault("FIRST_MEMBER", str(member))
    return os.environ["FIRST_MEMBER"]


print(sync([run(member) for member in range(4)]))
