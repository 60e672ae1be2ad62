import numpy as np

from tessel import ReadWrite, task


@task
def spin_up():
    return np.zeros(2)


@task
def step(x: ReadWrite, forcing):
    x += forcing
    return x


start = spin_up()
state = step(start, 2)
step(state, 3)
print(start, state)
