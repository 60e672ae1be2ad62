"""A cached grid remembers the weights that it has computed."""

import functools

from tessel import task


class Grid:
    def __init__(self, n):
        self.n, self._weights = n, {}

    def weight(self, row):
        if row not in self._weights:
            self._weights[row] = row / self.n
        return self._weights[row]


@functools.cache
def load_grid(n):
    return Grid(n)


@task
def area(row):
    return load_grid(10).weight(row)


print([area(row) for row in range(4)])
