#: Wrong answers
#: A task finds the folder of a missing `ReadFile` in a pending folder, though no task has made it, if it also declares that pending folder, or an
#: earlier call declared the file and left it missing. Test for the file.
#: Shows: another stdout: exit status 0
"""The first leg has written no restart."""

import os

from tessel import ReadDir, ReadFile, WriteDir, task


@task
def lay_out(run: WriteDir):
    os.mkdir(run)


@task
def is_warm(run: ReadDir, restart: ReadFile):
    return os.path.isdir(os.path.dirname(restart))


lay_out("run")
print(is_warm("run", "run/restarts/latest"))
