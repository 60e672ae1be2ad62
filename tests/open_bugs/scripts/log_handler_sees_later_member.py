#: Wrong answers
#: A log handler that reads a global sees a later member's value in a task's record. Put the value in the message.
#: Varies: only a sleep orders it.
#: Shows: another files: exit status 0
"""A handler's `emit` picks its file by a global. Every task's record goes to the last member's log.

It passes with a sync after each call (`--args control`).
"""

import logging
import sys
import time

from tessel import sync, task


class PerMember(logging.Handler):
    def emit(self, record):
        with open(f"member{current}.log", "a") as log:
            print(self.format(record), file=log)


@task
def simulate(n):
    time.sleep(0.5)
    logging.warning("result of member %d", n)


logging.getLogger().addHandler(PerMember())
for current in range(4):
    result = simulate(current)
    if sys.argv[1:]:
        sync(result)
