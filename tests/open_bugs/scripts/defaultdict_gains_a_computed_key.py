"""A task computes a key that a global defaultdict lacks; the script then averages the table."""

import collections

from tessel import task

TABLE = collections.defaultdict(float, europe=4.0)


@task
def emissions_of(region):
    return TABLE[region.lower()]


print(emissions_of("Asia"))
print(sum(TABLE.values()) / len(TABLE))
