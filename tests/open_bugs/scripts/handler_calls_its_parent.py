"""A log handler of the script calls its parent by `super(self.__class__, self)`."""

import logging
import sys

from tessel import task


class H(logging.StreamHandler):
    def emit(self, record):
        super(self.__class__, self).emit(record)


logging.root.addHandler(H(sys.stdout))


@task
def f(k):
    logging.warning("k %d", k)
    return k


print([f(k) for k in range(3)])
