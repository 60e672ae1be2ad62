#: Wrong answers
#: The keys that a task's look-ups add to a `defaultdict` are lost, if that is inside another object or is an
#: unsynced result. Use `.get`.
#: Shows: another stdout: exit status 0
"""A task looks up a missing key in a table inside its argument."""

import collections

from tessel import task


class Config:
    def __init__(self):
        self.table = collections.defaultdict(float, europe=4.0)


@task
def look(config, region):
    return config.table[region]


config = Config()
print(look(config, "asia"))
print(len(config.table))
