#: Lost data
#: A task logs through a `MemoryHandler` of its own, and leaves it to Python's exit to flush that. The log stays empty. Close it in the task.
#: Shows: another files: exit status 0
"""A worker ends without `logging.shutdown`."""

import logging.handlers

from tessel import task


@task
def member():
    handler = logging.handlers.MemoryHandler(100, target=logging.FileHandler("member.log"))
    logging.getLogger("member").addHandler(handler)
    logging.getLogger("member").warning("row")


member()
