#: Correct scripts that are refused
#: A written argument that holds an array of objects and a view of it, though no task changes them.
#: Shows: an array of dtype object and a view
"""A written model keeps station names (dtype object) and a slice of them. No task changes either."""

import numpy as np

from tessel import ReadWrite, task


class Basin:
    def __init__(self):
        self.names = np.array(["Ash", "Birch", "Cole"], dtype=object)
        self.upstream = self.names[:2]
        self.level = np.zeros(3)


@task
def rain(basin: ReadWrite):
    basin.level += 1


basin = Basin()
rain(basin)
print(basin.level, basin.upstream)
