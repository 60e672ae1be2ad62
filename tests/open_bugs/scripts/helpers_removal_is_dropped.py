#: Wrong answers
#: A thread that a task left waiting removes a file between calls. The file stays. Wait for it in the task.
#: Shows: another files: exit status 0
"""A library's pool does the same to its own folder, so a stop would hit plain scripts."""

import os
import threading
import time

from tessel import sync, task, untracked

GO = untracked(os.path.abspath("go"))


def later():
    while not os.path.exists(GO):
        threading.Event().wait(0.5)
    os.remove("busy")
    os.rmdir(GO)


@task
def member():
    threading.Thread(target=later, daemon=True).start()


open("busy", "w").close()
sync(member())
os.mkdir(GO)
while os.path.exists(GO):
    time.sleep(0.01)
