#: Correct scripts that are refused
#: A task sets an environment variable in a way that its code does not show, as by a library's own import, and something reads it before a sync.
#: The job stops once, and the same command then runs that task in the script.
#: Shows: has missed \$CASE
"""A task sets a variable through a library's function, and the script reads it."""

import operator
import os
import time

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def configure():
    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    return operator.setitem(os.environ, "CASE", "high"), 1


results = [configure(), os.getenv("CASE")]
os.mkdir(GO)
print(results)
