import functools

from tessel import task


class Grid:
    n = 1

    @functools.cached_property
    def weights(self):
        return [k / self.n for k in range(100_000)]


GRID = Grid()


@task
def run(k):
    return GRID.weights[k]


a = run(1)
GRID.n = 4
print(a, run(1))
