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
