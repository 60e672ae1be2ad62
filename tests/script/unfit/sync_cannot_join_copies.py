import numpy as np

from tessel import sync, task


@task
def load():
    return np.array([None, "a", 2])


@task
def window(names, start):
    return names[start : start + 2]


names = load()
print(sync([window(names, 0), window(names, 1)]))
