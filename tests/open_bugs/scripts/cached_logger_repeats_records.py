#: Wrong answers
#: A cached function that adds a log handler is first called in a task: records are written more than
#: once. Call it once in the script first.
#: Shows: another (stdout|files): exit status 0
"""Line by line the handler is added once."""

import functools
import logging

from tessel import sync, task


@functools.cache
def logger():
    log = logging.getLogger("model")
    log.addHandler(logging.FileHandler("model.log"))
    return log


@task
def run(member):
    logger().warning("member %d", member)


sync([run(member) for member in range(16)])
