#: Wrong answers
#: Tasks are the first to call a cached function whose value holds a time or an id that a library has made for it. Each process
#: then has a value of its own. Call the function in the script before the first task.
#: Shows: another stdout: exit status 0
"""Nothing tells such a value from a handle, which may differ between processes."""

import functools
import logging

from tessel import task


@functools.cache
def folder(experiment):
    return f"{experiment}-{logging.makeLogRecord({}).created}"


print(task(lambda: folder("control"))() == folder("control"))
