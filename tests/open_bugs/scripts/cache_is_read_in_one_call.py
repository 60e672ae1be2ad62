#: Wrong answers
#: A call reads what an earlier one left in a cached object, or in an attribute that `__getstate__` leaves out,
#: though no trial did. `--check` finds it. The same goes for where a library [keeps its caches](libraries.md#from-one-task-to-another),
#: and for a cached object that cannot be pickled. There the result can also vary between runs, and `--check` can miss it.
#: Those trials have only each task's first two calls, and none that uses a server, a helper or an untracked path.
#: They cannot judge an output that also holds a time or unset elements. Set everything up in each call.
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
