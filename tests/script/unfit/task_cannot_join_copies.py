import numpy as np

from tessel import task


@task
def tail(names):
    return names[1:]


@task
def count(some, names):
    return len(some), len(names)


names = np.array(["a", "b", "c"], np.dtypes.StringDType())
print(count(tail(names), names))
