import numpy as np

import tessel
from tessel import task


@task
def tropics(field):
    return field[1:3]


def years():
    buffer = np.zeros(4)
    for year in range(3):
        buffer[:] = year
        yield tropics(buffer)


print(sum(years()))
