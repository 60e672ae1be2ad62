"""The same as `archives`, but the loop prints each result before it moves the files."""

import os
import shutil
import sys
import time

import numpy as np
from tessel import WriteFile, task

MEMBERS = {"small": 8, "medium": 480}[sys.argv[1]]
seconds = np.random.default_rng(int(sys.argv[2])).uniform(0.25, 0.75, MEMBERS).tolist()


@task
def model(member, field: WriteFile, log: WriteFile, seconds):
    time.sleep(seconds)
    np.save(field, np.sin(np.arange(999) * member))
    np.savetxt(log, [member])
    return member % 7


os.mkdir("archive")
for member in range(MEMBERS):
    print(model(member, "field.npy", "log.txt", seconds[member]))
    os.rename("field.npy", f"archive/field{member}.npy")
    shutil.copy("log.txt", f"archive/log{member}.txt")
    os.remove("log.txt")
print(len(os.listdir("archive")))
print(f"work {sum(seconds)}\npath {max(seconds)}", file=sys.stderr)
