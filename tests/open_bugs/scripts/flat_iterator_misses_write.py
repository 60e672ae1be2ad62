#: Wrong answers
#: An array's flat iterator or memory view can miss a task's write, if the script's text does not name
#: it. Sync the array first.
#: Shows: another stdout: exit status 0
"""The script holds an iterator over an array that a task writes."""

import numpy as np

from tessel import ReadWrite, task


@task
def bump(a: ReadWrite[np.ndarray]):
    a += 1


a = np.zeros(2)
items = getattr(a, "fl" + "at")
bump(a)
print(next(items))
