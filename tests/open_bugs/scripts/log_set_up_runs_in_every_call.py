#: Wrong answers
#: A task finds no log handler that an earlier task has added, so whatever else stands under its `if not log.handlers` runs in
#: every call. Set loggers up in the script.
#: Shows: another stdout: exit status 0
"""Line by line, only the first call prints the heading."""

import logging
import sys

from tessel import task


@task
def run(member):
    if not (log := logging.getLogger("model")).handlers:
        log.addHandler(logging.StreamHandler(sys.stdout))
        print("member")
    log.error("%d", member)
    return member + 1


print([run(member) for member in range(2)])
