#: Correct scripts that are refused
#: A static program takes an exclusive `flock` on a `ReadFile` of 8 MiB or more. Use `ReadWriteFile`.
#: Shows: a large ReadFile that other tasks share
"""The node's tasks all read one copy of such a file."""

import subprocess
from pathlib import Path

from tessel import ReadFile, task

PROGRAM = (
    b'int open(char *, int), flock(int, int); int main() { return flock(open("large", 0), 2); }'
)


@task
def lock(large: ReadFile):
    subprocess.run(["./lock"], check=True)


subprocess.run(["cc", "-static", "-xc", "-", "-o", "lock"], input=PROGRAM, check=True)
Path("large").write_bytes(b"x" * 9 * 2**20)
lock("large")
