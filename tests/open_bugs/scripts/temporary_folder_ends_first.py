#: Correct scripts that are refused
#: A `TemporaryDirectory` ends while tasks have yet to write in it, undeclared. Sync inside the block.
#: Shows: without declaring it
"""The block's end removes the folder, and does not wait."""

import os
import tempfile
import time

import numpy as np

from tessel import task


@task
def write(folder, member):
    time.sleep(1)
    np.save(os.path.join(folder, f"{member}.npy"), np.ones(2))


@task
def count(folder):
    return len(os.listdir(folder))


with tempfile.TemporaryDirectory() as folder:
    for member in range(3):
        write(folder, member)
    total = count(folder)
print(total)
