#: Wrong answers
#: A task finds its output's folder if an earlier output in that folder is pending, even if that task made neither. Make the folder in the script.
#: Shows: another stdout: exit status 0
"""A task looks for its output's folder, after a call that leaves nothing there."""

import os
from pathlib import Path

from tessel import WriteFile, task


@task
def save(path: WriteFile, is_due):
    was_there = path.parent.exists()
    if is_due:
        os.makedirs(path.parent, exist_ok=True)
        path.write_text("output")
    return was_there


save(Path("out/a"), False)
print(save(Path("out/b"), True))
