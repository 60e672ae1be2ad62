#: Wrong answers
#: A task's `np.seterr` reaches neither the script nor later tasks. Call it in the script.
#: Shows: another stdout: exit status 0
"""A task's `np.seterr` is dropped with no refusal, though the script's warnings are errors. So the script takes the other branch.

It passes with that `np.seterr` in the script too.
"""

import warnings

import numpy as np

import tessel

warnings.simplefilter("error", RuntimeWarning)


@tessel.task
def wet_fraction(wet: np.ndarray, days: np.ndarray) -> np.ndarray:
    np.seterr(divide="ignore", invalid="ignore")
    return wet / days


fraction = tessel.sync(wet_fraction(np.array([0.0, 2.0]), np.array([4.0, 4.0])))
try:
    print("score:", np.log(fraction).max())
except RuntimeWarning:
    print("skipped")
