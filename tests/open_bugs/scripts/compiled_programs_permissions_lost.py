#: Security
#: A compiled program makes its output private, and a later task rewrites it as a `WriteFile`: others can read
#: it.
#: Shows: another stdout: exit status 0
"""A task's compiled program makes its output private; a later task rewrites it as a WriteFile."""

import os
import subprocess
from pathlib import Path

from tessel import WriteFile, task


@task
def draft(out: WriteFile):
    subprocess.run(["./model", out], check=True)


@task
def revise(out: WriteFile):
    Path(out).write_text("still embargoed")


source = """#include <fcntl.h>
#include <unistd.h>
int main(int n, char **names) { return write(creat(names[1], 0600), "embargoed", 9) < 0; }"""
subprocess.run(["cc", "-xc", "-", "-o", "model"], input=source, text=True, check=True)
draft("out.txt")
revise("out.txt")
print(oct(os.stat("out.txt").st_mode))
