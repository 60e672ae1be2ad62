"""Each member takes the next free run folder with the `mkdir` program. The argument `control` uses os.mkdir."""

import os
import subprocess
import sys
import time
from pathlib import Path

import tessel


def claim(folder):
    return subprocess.run(["mkdir", folder], stderr=subprocess.DEVNULL).returncode == 0


if sys.argv[1:]:

    def claim(folder):
        try:
            os.mkdir(folder)
        except FileExistsError:
            return False
        return True


@tessel.task
def member(m):
    time.sleep(0.3)
    n = 0
    while not claim(f"runs/{n}"):
        n += 1
    Path(f"runs/{n}/out").write_text(str(m))
    return n


os.mkdir("runs")
print(tessel.sync([member(m) for m in range(4)]))
