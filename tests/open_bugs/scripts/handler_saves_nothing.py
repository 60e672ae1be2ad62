"""A handler saves the restart file, and raises again. The argument `control` syncs the file first."""

import shutil
import sys
import time

import tessel


@tessel.task
def spin_up(restart: tessel.WriteFile):
    time.sleep(0.3)
    with open(restart, "w") as file:
        file.write("state\n")


@tessel.task
def drift():
    raise ValueError("it blew up")


spin_up("restart")
if sys.argv[1:]:
    tessel.sync("restart")
try:
    print(drift())
except ValueError:
    shutil.copy("restart", "restart.at-crash")
    raise
