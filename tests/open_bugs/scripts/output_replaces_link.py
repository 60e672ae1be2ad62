#: Correct scripts that are refused
#: A task renames a file onto its `WriteFile`, and that is a symbolic link. Remove the link in the script.
#: Shows: removed or replaced the link
"""Line by line the new file takes the link's place."""

import os
from pathlib import Path

from tessel import WriteFile, task


@task
def write(out: WriteFile):
    Path("partial").write_text("new")
    os.replace("partial", out)


Path("original").write_text("old")
os.symlink("original", "out")
write("out")
