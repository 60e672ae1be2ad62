"""The script adds a file to its mkdtemp folder before each call, and each task lists the folder."""

import os
import tempfile
import time
from pathlib import Path

from tessel import task


@task
def look(folder):
    time.sleep(0.5)
    return sorted(os.listdir(folder))


folder, results = tempfile.mkdtemp(), []
for day in range(3):
    Path(folder, f"day{day}").touch()
    results.append(look(folder))
print(results)
