#: Correct scripts that are refused
#: A library in a task reads a file only once, and that file then changes. Write it before the first call.
#: Shows: reads table only once
"""Line by line the second call gets the old line."""

import linecache
from pathlib import Path

from tessel import task


@task
def first_line():
    return linecache.getline("table", 1)


for text in "old", "new":
    Path("table").write_text(text)
    print(first_line())
