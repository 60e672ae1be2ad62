#: Correct scripts that are refused
#: A task runs a container, `ssh` or `srun`, which has no use for a pending input that it is not handed, or
#: for a file that the script rewrites meanwhile. Hand it the input, or untrack the file.
#: Shows: cannot follow `apptainer`
"""Nothing shows that the program does not read `progress`."""

import subprocess
import time
from pathlib import Path

from tessel import task

subprocess.run(["cc", "-static", "-xc", "-", "-o", "apptainer"], input=b"int main() {}", check=True)


@task
def model():
    time.sleep(1)
    subprocess.run(["./apptainer"], check=True)


for member in range(3):
    Path("progress").write_text(str(member))
    model()
