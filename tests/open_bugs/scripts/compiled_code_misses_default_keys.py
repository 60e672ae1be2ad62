#: Wrong answers
#: Compiled code in a task, such as msgspec's, reads a `defaultdict` without calling its methods: it misses the keys
#: that earlier tasks' look-ups have added. So can a view, such as `table.keys()`, that you took before those calls, if
#: you pass it to a task or, from Python 3.13, to `list`. Use `.get` in tasks.
#: Shows: another stdout: exit status 0
"""One task adds a key, and the next hands the table to an encoder."""

import collections

import msgspec

from tessel import task


@task
def look(table, region):
    return table[region]


@task
def save(table):
    return msgspec.json.encode(table)


table = collections.defaultdict(float, europe=4.0)
print(look(table, "asia"), save(table))
