"""A task looks up a missing key in a global defaultdict; the script then averages the table."""

import collections

from tessel import task

TABLE = collections.defaultdict(float, europe=4.0)


@task
def emissions_of(region):
    return TABLE[region]


print(emissions_of("asia"))
print(sum(TABLE.values()) / len(TABLE))
