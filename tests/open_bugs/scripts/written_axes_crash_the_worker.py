#: Hangs, crashes, stopped jobs and slowness
#: `ReadWrite` axes of a pyplot figure crash the worker. Make the figure in the task.
#: Shows: exit status 70
"""A task draws on a pyplot figure's `ReadWrite` axes. The worker crashes in Tessel's own code.

It passes with `fig = plt.Figure(figsize=(2, 2))`.
"""

import matplotlib.pyplot as plt

from tessel import ReadWrite, task


@task
def panel(ax: ReadWrite[plt.Axes], series):
    ax.plot(series)


fig = plt.figure(figsize=(2, 2))
panel(fig.subplots(), [1, 4, 9])
fig.savefig("panel.png")
