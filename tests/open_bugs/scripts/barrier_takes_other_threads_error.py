#: Wrong answers
#: A call fails in one thread, inside a handler, while another thread is in `tessel.barrier()` or
#: syncs a path. That thread gets the exception too, so a sound member counts as failed. Sync only
#: results in threads.
#: Shows: (?s)another stdout.*sound: ValueError.*line by line
"""With `control`, the sound member has no barrier."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tessel

began, go = (tessel.untracked(Path(name).resolve()) for name in ("began", "go"))


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.01)


@tessel.task
def blow_up():
    began.touch()
    wait_for(go)
    time.sleep(1)  # The other thread's next line is its barrier.
    raise ValueError("unstable")


def sound_member():
    wait_for(began)
    go.touch()
    if "control" not in sys.argv:
        tessel.barrier()


with ThreadPoolExecutor(2) as pool:
    members = {"unstable": pool.submit(blow_up), "sound": pool.submit(sound_member)}
for name, member in members.items():
    print(f"{name}: {member.exception()!r}")
