#: Wrong answers
#: What a thread that a task left waiting prints or logs between calls comes late: with its worker's next call, or at the script's end. A run
#: that stops first shows none of it. Wait for it in the task.
#: Shows: another stdout: exit status 0
"""No call is running that could take it."""

import os
import threading
import time

from tessel import sync, task, untracked

GO = untracked(os.path.abspath("go"))


def later():
    while not os.path.exists(GO):
        threading.Event().wait(0.5)
    print("uploaded", flush=True)
    os.rmdir(GO)


@task
def member():
    threading.Thread(target=later, daemon=True).start()


sync(member())
os.mkdir(GO)
while os.path.exists(GO):
    time.sleep(0.01)
print("ended")
