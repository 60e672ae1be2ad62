#: Correct scripts that are refused
#: A task sets an environment variable in a way that its code does not show, and something reads it before a sync.
#: The job stops once, and the same command then runs that task in the script.
#: Shows: has missed \$CASE
"""A task sets a variable through a library's function, and the script reads it."""

import operator
import os
import time

from tessel import task


@task
def configure():
    time.sleep(1)
    return operator.setitem(os.environ, "CASE", "high"), 1


print([configure(), os.getenv("CASE")])
