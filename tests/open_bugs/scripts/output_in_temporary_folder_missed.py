"""Each task writes into its own mkdtemp folder, and the script looks for the file. `control` syncs first."""

import os
import sys
import tempfile
import time
from pathlib import Path

import tessel


@tessel.task
def run(folder, member):
    time.sleep(0.5)
    Path(folder, f"out{member}.txt").write_text(str(member))


for member in range(3):
    done = run(folder := tempfile.mkdtemp(), member)
    if sys.argv[1:]:
        tessel.sync(done)
    print(os.path.exists(f"{folder}/out{member}.txt"))
