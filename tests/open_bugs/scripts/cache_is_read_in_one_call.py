#: Proven limits
#: A call reads what an earlier one left in a cached object, or in an attribute that `__getstate__` leaves out,
#: though no trial did. `--check` finds it. Set everything up in each call.
#: Shows: another stdout: exit status 0
"""A cached object gives its last call's argument to only one call, which has no trial."""

import functools

from tessel import task


@functools.cache
def workspace():
    return {"last": 0}


@task
def run(member):
    work = workspace()
    seen = work["last"] if member == 9 else 0
    work["last"] = member
    return seen


print([run(member) for member in range(1, 12)])
