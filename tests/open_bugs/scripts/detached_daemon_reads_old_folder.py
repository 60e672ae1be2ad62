#: Wrong answers
#: A daemon that the script started, with a directory and an environment of its own, reads a folder's old content
#: while a task's update is pending. Sync first.
#: Shows: another stdout: exit status 0
"""A daemon with a directory and environment of its own reads a folder that a task is updating."""

import os
import subprocess
import time
from pathlib import Path

from tessel import ReadWriteDir, task

DAEMON = """touch $0/up; until [ -e $0/go ]; do sleep 0.05; done
cp $0/run/restart $0/seen; touch $0/done"""


@task
def step(run: ReadWriteDir):
    time.sleep(2)
    Path(run, "restart").write_text("new")


os.mkdir("run")
Path("run/restart").write_text("old")
command = ["setsid", "-f", "env", "-i", "-C", "/", "sh", "-c", DAEMON, os.getcwd()]
subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while not os.path.exists("up"):
    time.sleep(0.05)
step("run")
Path("go").touch()
while not os.path.exists("done"):
    time.sleep(0.05)
print(Path("seen").read_text())
