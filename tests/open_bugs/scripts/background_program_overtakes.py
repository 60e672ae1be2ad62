#: Wrong answers
#: The script asks a background program to print, through a pipe or socket that is already open and is not
#: `Popen`'s `stdin`, or from a thread. That text may come too early. Call `tessel.barrier()` first.
#: Shows: another stdout: exit status 0
"""No event tells of a write to a descriptor."""

import os
import subprocess
import time

from tessel import task


@task
def run():
    time.sleep(1)
    print("task")


source, sink = os.pipe()
helper = subprocess.Popen(["head", "-1"], stdin=source)
run()
print("script", flush=True)
os.write(sink, b"program\n")
helper.wait()
