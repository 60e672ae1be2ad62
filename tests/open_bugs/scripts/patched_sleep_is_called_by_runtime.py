#: Wrong answers
#: Tessel's own threads call a `time.sleep` that the script has mocked. Patch it in your own module.
#: Varies: only a sleep orders it.
#: Shows: another stdout: exit status 0
"""A test patches `time.sleep` to count a retry loop's pauses. It passes if `print(result)` comes before the `with`."""

import time
from unittest import mock

from tessel import task

pauses = []


@task
def simulate():
    return sum(range(30_000_000))


result = simulate()
with mock.patch("time.sleep", pauses.append):
    print(result)
    time.sleep(60)
print(len(pauses))
