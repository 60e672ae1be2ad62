#: Hangs, crashes, stopped jobs and slowness
#: A task's program reads or moves what an earlier task left at its `WriteFile`, and that task is not repeatable:
#: the job stops once, and the same command finishes it. Use `ReadWriteFile`.
#: Shows: had to run again because its output is no longer stored
"""A wrapper moves the old output aside, then writes one with a time in it. The job stops."""

import os
import subprocess

import tessel


@tessel.task
def model(out: tessel.WriteFile):
    command = f"sleep 0.4; [ -f {out} ] && mv {out} {out}.old; rm -f {out}.old; date +%N > {out}"
    subprocess.run(command, shell=True, check=True)


@tessel.task
def has_data(path: tessel.ReadFile):
    return os.path.getsize(path) > 0


found = []
for _ in range(8):
    model("tmp.nc")
    found.append(has_data("tmp.nc"))
print(tessel.sync(found))
os.remove("tmp.nc")
