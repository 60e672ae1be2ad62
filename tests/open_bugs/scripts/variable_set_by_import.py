#: Wrong answers
#: Programs, compiled code and listings of `os.environ` miss a variable that an installed library set as an earlier
#: task imported it. So may any reader, if the library's compiled code set it, or the script imports it meanwhile.
#: Import the library at the top of the script.
#: Shows: another stdout: exit status 0
"""Importing scikit-learn sets a variable for Intel's OpenMP."""

import subprocess

from tessel import sync, task


@task
def fit():
    import sklearn

    return sklearn.__name__


print(sync(fit()), subprocess.getoutput("printenv KMP_INIT_AT_FORK"))
