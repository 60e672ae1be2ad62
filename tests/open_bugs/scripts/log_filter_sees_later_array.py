#: Wrong answers
#: A log filter that reads an array sees a later member's values in a task's record. Put the value in the message.
#: Varies: only a sleep orders it.
#: Shows: another files: exit status 0
"""A filter stamps each record with the parameters, which are an array. All get the last member's.

It passes if they are a list (`--args control`).
"""

import logging
import sys
import time

import numpy as np

from tessel import task

parameters = [0.0] if sys.argv[1:] else np.zeros(1)


def stamp(record):
    record.albedo = float(parameters[0])
    return True


@task
def simulate(n):
    time.sleep(0.5)
    logging.warning("member %d", n)


logging.basicConfig(filename="run.log", format="albedo %(albedo)s: %(message)s")
logging.getLogger().handlers[0].addFilter(stamp)
for n in range(4):
    parameters[0] = n / 10
    simulate(n)
