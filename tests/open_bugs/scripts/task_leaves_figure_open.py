#: Correct scripts that are refused
#: A task that leaves a pyplot figure for the next one.
#: Shows: current figure passes between
"""Tasks reuse pyplot's figure with clf()."""

import matplotlib.pyplot as plt

from tessel import WriteFile, task


@task
def map_plot(out: WriteFile):
    plt.figure(figsize=(12, 4))
    plt.plot([0, 1])
    plt.savefig(out)


@task
def series(out: WriteFile):
    plt.clf()
    plt.plot([1, 0])
    plt.savefig(out)


map_plot("map.png")
series("series.png")
