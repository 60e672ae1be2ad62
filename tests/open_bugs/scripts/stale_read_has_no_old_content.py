#: Correct scripts that are refused
#: A task reads an undeclared file that the script changes after the call: through a handle that was open at the call, or, if it is over 1 MiB,
#: in place or by removing it. The run starts again with all calls in the script, or stops if it cannot. Declare the file.
#: Shows: (?s)another status: exit status 1.*before the task had run
"""The untracked path keeps the run from starting again."""

import os
import time
from pathlib import Path

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def read(member):
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    return Path(f"forcing{member}").read_text()[:3]


Path("forcing0").write_text("280 " * 2**19)
seen = read(0)
os.remove("forcing0")
os.mkdir(GO)
print(seen)
