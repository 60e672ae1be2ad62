"""A logging handler collects into a global list, which the script reads after a call."""

import logging
import time

from tessel import task

seen = []


class Collector(logging.Handler):
    def emit(self, record):
        seen.append(record.getMessage())


@task
def run():
    time.sleep(1)
    logging.warning("unstable")


logging.getLogger().addHandler(Collector())
run()
print(len(seen))
