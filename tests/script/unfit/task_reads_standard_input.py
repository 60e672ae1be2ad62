import os
import subprocess
from pathlib import Path

from tessel import task

Path("deck").write_text("1\n2\n3\n")
os.dup2(os.open("deck", os.O_RDONLY), 0)  # What the shell's `<` does.


@task
def model():
    return subprocess.run(
        ["awk", "{ sum += $1 } END { print sum + 0 }"], capture_output=True, text=True
    ).stdout


print(model())
