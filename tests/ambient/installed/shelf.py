"""A made-up library whose readers do not spell what they read."""

import sys

laws = {}


class Run:
    _drag = 0

    def fit(self, drag):
        Run._drag = drag

    def melt(self, rate):
        global _rate
        _rate = rate

    def add_law(self, name, power):
        if name not in laws:
            laws[name] = {"power": 2 * power}


_rate = 0


def option(name):
    return getattr(Run, "_" + name)


def constant(name):
    return vars(sys.modules[__name__])["_" + name]


def _get(owner, name):
    return getattr(owner, "_" + name)


def setting(name):
    return _get(Run, name)


def known():
    return [*laws]


class Fit:
    last = None

    def forecast(self, months):
        self.last = months
        return 2 * months


_cells, _grid = 2, None


def set_cells(count):
    global _cells, _grid
    _cells, _grid = count, None


def length():
    global _grid
    if _grid is None:
        _grid = [1.5 * cell for cell in range(_cells)]
    return sum(_grid)
