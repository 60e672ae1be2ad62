#: Wrong answers
#: An attribute cannot be pickled, your `__getstate__` leaves it out, and your code makes it anew in another process. It then
#: lacks any hidden state that no trial has shown. It gets no trial in the script, or if it has a file open. `--check`
#: finds it. Set it up wholly where you make it.
#: Shows: another stdout: exit status 0
"""A task asks for an option that the script has set in a connection."""

import sqlite3

from tessel import ReadWrite, task


class Store:
    connection = None

    def __getstate__(self):
        return {}

    def ask(self, text):
        if self.connection is None:
            self.connection = sqlite3.connect(":memory:")
        return self.connection.execute(text).fetchall()


@task
def ask(store: ReadWrite):
    return store.ask("pragma foreign_keys")


store = Store()
print(store.ask("pragma foreign_keys = 1"), ask(store))
