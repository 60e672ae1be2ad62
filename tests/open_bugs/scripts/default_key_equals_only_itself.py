#: Correct scripts that are refused
#: A task's look-up adds to a `defaultdict` a key that has no `__eq__`, and the table is then listed. That works
#: only if the task indexes it with an argument that the script has. Declare the table `ReadWrite`.
#: Shows: has added a key to a defaultdict
"""The script could get only a copy of the key."""

import collections

from tessel import task


class Station:
    pass


@task
def look(table, stations):
    return [table[station] for station in stations]


table = collections.defaultdict(int)
print(look(table, [Station()]), len(table))
