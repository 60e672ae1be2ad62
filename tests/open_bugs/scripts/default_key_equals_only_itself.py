#: Correct scripts that are refused
#: A task's look-up adds to a `defaultdict` a key that has no `__eq__`, and the table is then listed. Declare it
#: `ReadWrite`.
#: Shows: has added a key to a defaultdict
"""The script could get only a copy of the key."""

import collections

from tessel import task


class Station:
    pass


@task
def look(table, station):
    return table[station]


table = collections.defaultdict(int)
print(look(table, Station()), len(table))
