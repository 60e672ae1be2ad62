#: Wrong answers
#: Tasks are the first to call a cached function whose value holds a time, and that function has parameters or leaves the clock to a
#: helper. Each process then has a value of its own. So it has of an id inside a library's object or a large value. Call the
#: function in the script before the first task.
#: Shows: another stdout: exit status 0
"""Nothing tells such a value from a handle, which may differ between processes."""

import datetime
import functools

from tessel import task


@functools.cache
def folder(experiment):
    return f"{experiment}-{datetime.datetime.now():%H%M%S%f}"


print(task(lambda: folder("control"))() == folder("control"))
