#: Wrong answers
#: The script and other tasks miss an environment variable that an installed library sets as a task imports it.
#: Import the library in the script.
#: Shows: another stdout: exit status 0
"""Importing scikit-learn sets a variable for Intel's OpenMP."""

import os

from tessel import sync, task


@task
def fit():
    import sklearn

    return sklearn.__name__


print(sync(fit()), os.environ.get("KMP_INIT_AT_FORK"))
