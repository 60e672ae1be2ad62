#: Wrong answers
#: The script's figure numbers do not count on from figures that tasks have left open, and `plt.get_fignums()` does not
#: list those. Close each figure in its task.
#: Shows: another stdout: exit status 0
"""A task leaves a figure open, and the script then lists the figures."""

import matplotlib.pyplot as plt

from tessel import sync, task


@task
def draw():
    plt.figure()


sync(draw())
print(plt.get_fignums(), plt.figure().number)
