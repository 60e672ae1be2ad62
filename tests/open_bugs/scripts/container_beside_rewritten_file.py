#: Correct scripts that are refused
#: A task runs a container, `ssh` or `srun`, which has no use for a pending input that it is not handed, or
#: for a file that the script rewrites meanwhile. Hand it the input, or untrack the file.
#: Shows: cannot follow `apptainer`
"""Nothing shows that the program does not read `progress`."""

import os
import subprocess
import time
from pathlib import Path

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))

subprocess.run(["cc", "-static", "-xc", "-", "-o", "apptainer"], input=b"int main() {}", check=True)


@task
def model():
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    subprocess.run(["./apptainer"], check=True)


for member in range(3):
    Path("progress").write_text(str(member))
    model()
os.mkdir(GO)
