#: Wrong answers
#: `getctime` does not give the order in which tasks wrote their files. Use `getmtime`.
#: Shows: another stdout: exit status 0
"""The later of two outputs reaches the disk first."""

import os
import time
from pathlib import Path

from tessel import WriteFile, task


@task
def write(path: WriteFile, seconds):
    Path(path).write_text("1990")
    time.sleep(seconds)


write("a", 3)
write("b", 0)
print(sorted("ba", key=os.path.getctime))
