#: Correct scripts that are refused
#: The script uses an undeclared folder whose mode an unfinished task changes. Sync the call first.
#: Shows: writes results without declaring it
"""The script makes a folder private, and it ends open to all."""

import os
import time

from tessel import barrier, task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def share(folder):
    deadline = time.monotonic() + 20  # In case the script waits for this call.
    while os.getpid() != SCRIPT and not os.path.exists(GO) and time.monotonic() < deadline:
        time.sleep(0.01)
    os.chmod(folder, 0o775)


os.mkdir("results")
share("results")
os.chmod("results", 0o700)
os.mkdir(GO)
barrier()
print(oct(os.stat("results").st_mode & 0o777))
