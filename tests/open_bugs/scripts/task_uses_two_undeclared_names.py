#: Correct scripts that are refused
#: A task changes an undeclared file, and also uses a hard link to it. Declare both.
#: Shows: which are one file by a hard link
"""The change goes to a private copy, which the other name would not show."""

import os
from pathlib import Path

from tessel import task


@task
def step():
    Path("restart").write_text("1991")
    return Path("latest").read_text()


Path("restart").write_text("1990")
os.link("restart", "latest")
print(step())
