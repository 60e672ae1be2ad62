#: Lost data
#: A thread that a task left waiting logs a record between calls. It never reaches the script's log file. Wait for it in the task.
#: Shows: another files: exit status 0
"""No call is running that could take it."""

import logging
import os
import threading
import time

from tessel import sync, task, untracked

GO = untracked(os.path.abspath("go"))


def later():
    while not os.path.exists(GO):
        threading.Event().wait(0.5)
    logging.warning("uploaded")
    os.rmdir(GO)


@task
def member():
    logging.warning("ran")
    threading.Thread(target=later, daemon=True).start()


logging.basicConfig(filename="run.log")
sync(member())
os.mkdir(GO)
while os.path.exists(GO):
    time.sleep(0.01)
