#: Correct scripts that are refused
#: The script or a task reads a variable before Tessel knows that an earlier task's import sets it. The job stops once, and
#: the same command then runs that task in the script. Import the library at the top of the script.
#: Shows: has missed \$KMP_INIT_AT_FORK
"""Importing scikit-learn sets a variable for Intel's OpenMP."""

import os

from tessel import task


@task
def fit():
    import sklearn

    return sklearn.__name__


print(fit(), os.getenv("KMP_INIT_AT_FORK"))
