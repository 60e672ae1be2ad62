#: Wrong answers
#: A task can find an undeclared folder that only a later output makes, if an earlier output in that folder is no file.
#: Shows: another stdout: exit status 0
"""A task looks for a folder between a call that leaves nothing there and one that makes it."""

import os
import time

from tessel import WriteFile, sync, task


@task
def look(folder):
    time.sleep(2)
    return os.path.exists(folder)


@task
def save(path: WriteFile, is_due):
    if is_due:
        os.mkdir(os.path.dirname(path))
        os.close(os.open(path, os.O_CREAT, 0o666))


save("out/a", False)
found = look("out")
save("out/b", True)
sync("out/b")
print(found)
