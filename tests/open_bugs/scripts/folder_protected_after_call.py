"""A task fills a folder, and the script write-protects it. The argument `control` syncs first. Root is not held back."""

import os
import sys
import time
from pathlib import Path

import tessel


@tessel.task
def run(folder):
    time.sleep(0.3)
    Path(folder, "out.txt").write_text(folder)


for member in range(3):
    os.mkdir(folder := f"member{member}")
    done = run(folder)
    if sys.argv[1:]:
        tessel.sync(done)
    os.chmod(folder, 0o555)
