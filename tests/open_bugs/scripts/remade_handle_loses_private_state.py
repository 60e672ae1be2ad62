#: Wrong answers
#: An attribute cannot be pickled, your `__getstate__` leaves it out, and your code makes it at its first use.
#: Another process makes it anew, without any state that no position or public counter or container shows.
#: Keep such state in an attribute that can be pickled.
#: Shows: another stdout: exit status 0
"""A task goes on with a hash that the script has begun."""

import hashlib

from tessel import ReadWrite, task


class Log:
    running = None

    def __getstate__(self):
        return {}

    def add(self, data):
        if self.running is None:
            self.running = hashlib.sha256()
        self.running.update(data)
        return self.running.hexdigest()


@task
def add(log: ReadWrite):
    return log.add(b"b")


log = Log()
print(log.add(b"a"), add(log))
