"""A task looks up a missing key in a defaultdict that it only reads; the script then averages the table."""

import collections

from tessel import task


@task
def emissions_of(table, region):
    return table[region]


table = collections.defaultdict(float, europe=4.0)
print(emissions_of(table, "asia"))
print(sum(table.values()) / len(table))
