"""A daemon that the script started reads a folder, on a signal from the script, while a task's update is pending."""

import os
import time
from pathlib import Path

from tessel import ReadWriteDir, task


@task
def step(run: ReadWriteDir):
    time.sleep(2)
    Path(run, "restart").write_text("new")


os.mkdir("run")
Path("run/restart").write_text("old")
os.system(
    "setsid -f sh -c 'touch up; until [ -e go ]; do sleep 0.05; done; cp run/restart seen; touch done' > /dev/null 2>&1"
)
while not os.path.exists("up"):
    time.sleep(0.05)
step("run")
Path("go").touch()
while not os.path.exists("done"):
    time.sleep(0.05)
print(Path("seen").read_text())
