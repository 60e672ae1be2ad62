#: Wrong answers
#: A task's listing gives a name's old kind, if an earlier task has turned that file into a link. Declare the folder.
#: Varies: only a sleep orders it.
#: Shows: another stdout: exit status 0
"""An earlier task replaces a file by a link. A later task's `find -type f` still counts it.

It passes with a barrier between the calls (`--args control`).
"""

import os
import subprocess
import sys
from pathlib import Path

from tessel import barrier, task

CONTROL = "control" in sys.argv


@task
def shell(command):
    return sorted(subprocess.check_output(command, shell=True, text=True).split())


os.mkdir("out")
for name in "ab":
    Path("out", name).write_text(name)
shell("sleep 3; mv out/a archived; ln -s ../archived out/a")
if CONTROL:
    barrier()
print(shell("find out -type f"))
