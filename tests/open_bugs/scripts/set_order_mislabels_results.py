#: Wrong answers
#: A set of strings or objects has another order in a task, so results that are zipped with it are mislabelled. Sort it.
#: Shows: another stdout: exit status 0
"""A task returns one value for each name in a set, and the script pairs them with the same set. The pairs are wrong.

Line by line, the answer does not depend on the hash seed: one set has one order.
It passes if the names are a sorted list (`--args control`).
"""

import sys

from tessel import sync, task

READINGS = [(f"station{n % 30}", n) for n in range(300)]


@task
def totals(stations):
    return [sum(value for name, value in READINGS if name == each) for each in stations]


stations = {name for name, _ in READINGS}
if sys.argv[1:]:
    stations = sorted(stations)
print(sorted(zip(stations, sync(totals(stations)))))
