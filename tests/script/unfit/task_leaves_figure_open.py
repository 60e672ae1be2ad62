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
