"""Five legs a member. After each, the loop makes the new restart file the next one's input."""

import os
import sys
import time

import numpy as np
from tessel import ReadFile, WriteFile, task

MEMBERS = {"small": 4, "medium": 96}[sys.argv[1]]
seconds = np.random.default_rng(int(sys.argv[2])).uniform(0.25, 0.75, (MEMBERS, 5))


@task
def leg(old: ReadFile, new: WriteFile, history: WriteFile, seconds):
    time.sleep(seconds)
    np.save(new, state := np.tanh(np.load(old) + 0.1))
    np.savetxt(history, state[:3])


for member in range(MEMBERS):
    os.mkdir(run := f"run{member}")
    np.save(f"{run}/in.npy", np.full(999, member / MEMBERS))
    for year, length in enumerate(seconds[member].tolist()):
        leg(f"{run}/in.npy", f"{run}/out.npy", f"{run}/history.txt", length)
        os.replace(f"{run}/out.npy", f"{run}/in.npy")
        os.rename(f"{run}/history.txt", f"{run}/history{year}.txt")
    print("member", member, "is done")
print(f"work {seconds.sum()}\npath {seconds.sum(axis=1).max()}", file=sys.stderr)
