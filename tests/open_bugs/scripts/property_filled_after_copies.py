#: Correct scripts that are refused
#: In a loop, a library copies an object, or the script reads an attribute that its pickle leaves out, and
#: only a later call fills that attribute or a `cached_property`. The job stops, and the same command then
#: runs those tasks in the script. Fill it in the script first.
#: Shows: Run the same command again
"""Only the second call uses the property. Each is pending until its copy waits, or is made."""

import copy
import functools
import os
import sys
import threading
import time
import traceback

from tessel import task, untracked

SCRIPT, MAIN = os.getpid(), threading.get_ident()
GO = {member: untracked(os.path.abspath(f"go{member}")) for member in (0, 2)}


class Grid:
    @functools.cached_property
    def weight(self):
        return 0.5


@task
def run(grid, member):
    while os.getpid() != SCRIPT and not os.path.exists(GO[member]):
        time.sleep(0.01)
    return member and grid.weight


def release(member, is_copied):
    while not is_copied.wait(0.01):
        stack = traceback.walk_stack(sys._current_frames()[MAIN])
        if {"copy", "Condition.wait"} <= {frame.f_code.co_qualname for frame, _ in stack}:
            break
    os.mkdir(GO[member])


def copied(grid, member):
    is_copied = threading.Event()
    thread = threading.Thread(target=release, args=(member, is_copied))
    thread.start()
    twin = copy.copy(grid)
    is_copied.set()
    thread.join()
    return vars(twin)


grid = Grid()
print([(run(grid, member), copied(grid, member)) for member in (0, 2)])
