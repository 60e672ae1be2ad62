#: Wrong answers
#: A function that the script calls sets an environment variable, and a later `import` at the top level reads it. Workers import the library without it.
#: Set the variable at the top level, or in the shell.
#: Shows: TypeError
import os

from tessel import sync, task


def configure():
    os.environ["SCIPY_ARRAY_API"] = "1"


configure()
import numpy as np  # noqa: E402
import scipy.stats as stats  # noqa: E402


@task
def skew():
    try:
        return float(stats.skew(np.ma.array([1.0, 2, 5])))
    except TypeError:
        return "TypeError"


print(sync(skew()))
