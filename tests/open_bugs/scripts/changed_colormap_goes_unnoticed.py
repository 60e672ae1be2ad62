#: Wrong answers
#: A task's change to a colormap that it may only read is dropped. Declare it `ReadWrite`.
#: Shows: another stdout: exit status 0
"""A task calls `set_under` on a colormap that it may only read. That is neither refused nor kept.

It passes with `cmap: ReadWrite[object]`.
"""

import matplotlib

from tessel import ReadWrite, task


@task
def colour(cmap, x):
    cmap.set_under("red")
    return cmap(x)


cmap = matplotlib.colormaps["Blues"]
print(colour(cmap, -1.0))
print(cmap(-1.0))
