import linecache
import time
from pathlib import Path

from tessel import task


@task(timeout=60)  # It gets a unit of its own.
def first_line():
    time.sleep(0.5)
    return linecache.getline("table", 1)


for text, count in ("old", 1), ("new", 4):
    Path("table").write_text(text)
    print([first_line() for _ in range(count)])
