#: Correct scripts that are refused
#: The script fills a `joblib.Memory` that unfinished tasks also fill, even in a temporary folder. Pass its
#: folder to `tessel.untracked`.
#: Shows: without declaring it
"""0.3.2 did not watch temporary folders, and was right."""

import os
import tempfile
import time

from joblib import Memory

from tessel import sync, task

FOLDER = os.path.join(tempfile.gettempdir(), f"squares-{os.getpid()}")


@Memory(FOLDER, verbose=0).cache
def square(n):
    return n * n


@task
def run(n):
    time.sleep(1)
    return square(n)


results = [run(n) for n in range(4)]
print(square(7), sync(results))
