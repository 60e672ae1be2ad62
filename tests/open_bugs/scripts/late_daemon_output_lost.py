"""A task starts a daemon, which writes its file 7 s after the task has ended."""

import os
import time

from tessel import WriteDir, sync, task


@task
def run(folder: WriteDir):
    os.mkdir(folder)
    os.system(f"cd {folder}; setsid -f sh -c 'sleep 7; echo done > plots' > /dev/null 2>&1")


sync(run("run"))
time.sleep(10)
print(os.listdir("run"))
