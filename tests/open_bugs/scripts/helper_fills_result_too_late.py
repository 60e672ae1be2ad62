#: Wrong answers
#: A thread that a task left waiting fills the task's result later, as a prefetcher does. The script has the unfilled one.
#: Join it in the task.
#: Shows: another stdout: exit status 0
"""The result is sent when its task ends."""

import os
import threading
import time

from tessel import sync, task, untracked

GO = untracked(os.path.abspath("go"))


def later(rows):
    while not os.path.exists(GO):
        threading.Event().wait(0.5)
    rows.append(287)
    os.rmdir(GO)


@task
def member():
    threading.Thread(target=later, args=[rows := []], daemon=True).start()
    return rows


rows = sync(member())
os.mkdir(GO)
while os.path.exists(GO):
    time.sleep(0.01)
print(rows)
