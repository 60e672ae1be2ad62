"""A script adds its own log handler unless the logger has one of that class."""

import logging

from tessel import task


class Console(logging.Handler):
    def __init__(self):
        super().__init__()
        self.count = 0

    def emit(self, record):
        print("log:", record.getMessage())


def get_logger():
    log = logging.getLogger("study")
    if not any(type(handler) is Console for handler in log.handlers):
        log.addHandler(Console())
    return log


@task
def run(k):
    return k * k


for k in range(3):
    get_logger().warning("member %d", k)
    print(run(k))
