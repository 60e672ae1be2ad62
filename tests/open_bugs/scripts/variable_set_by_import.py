#: Correct scripts that are refused
#: The script or a task reads a variable before Tessel knows that an earlier task's import sets it. The job stops once, and
#: the same command then runs that task in the script. Import the library at the top of the script.
#: Shows: has missed \$KMP_INIT_AT_FORK
"""Importing scikit-learn sets a variable for Intel's OpenMP."""

import os
import time

from tessel import task, untracked

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task
def fit():
    import sklearn

    while os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    return sklearn.__name__


results = [fit(), os.getenv("KMP_INIT_AT_FORK")]
os.mkdir(GO)
print(results)
