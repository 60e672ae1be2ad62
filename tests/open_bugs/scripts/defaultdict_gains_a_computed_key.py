#: Wrong answers
#: A task looks up a key that it has computed, such as `name.lower()`, in a global `defaultdict`: the new key is
#: missing when the script lists it.
#: Shows: another stdout: exit status 0
"""A task computes a key that a global defaultdict lacks; the script then averages the table."""

import collections

from tessel import task

TABLE = collections.defaultdict(float, europe=4.0)


@task
def emissions_of(region):
    return TABLE[region.lower()]


print(emissions_of("Asia"))
print(sum(TABLE.values()) / len(TABLE))
