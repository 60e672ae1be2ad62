#: Wrong answers
#: A task's change inside a log formatter or filter of the script's, or to a `filters` list itself, is forgotten after it. Set
#: loggers up in the script.
#: Shows: another stdout: exit status 0
"""Line by line, the last record has the task's format of the time too."""

import logging
import sys

from tessel import sync, task

logging.basicConfig(stream=sys.stdout, format="%(asctime)s %(message)s", datefmt="script")


@task
def run(member):
    logging.root.handlers[0].formatter.datefmt = f"member {member}"
    logging.error("runs")
    return member + 1


sync(run(0))
logging.error("ends")
