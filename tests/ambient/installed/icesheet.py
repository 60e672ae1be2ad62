"""A made-up library whose routines keep what they are given in every kind of place."""

import array
import collections
import os
import threading

import numpy as np


class _Options:
    pass


ARRAYS = {
    "long": np.zeros(99),
    "large": np.zeros(300_000),
    "scattered": np.zeros((9, 9))[::2, 1],
    "text": np.array(["a", "b"]),
    "days": np.zeros(2, "M8[D]"),
    "objects": np.array([None, None]),
    "masked": np.ma.zeros(2),
    "bytes": bytearray(2),
    "doubles": array.array("d", [0, 0]),
    "queue": collections.deque([0, 0]),
}
LAYERS = ([{"depth": 0}],)
BASINS = {number: {"area": 0} for number in range(2000)}
SPEEDS = np.zeros(2)
options, _sliding, _laws, _order = _Options(), None, {}, []


def show():
    tables = LAYERS, BASINS[1999], SPEEDS.tolist(), vars(options), _sliding, _order
    return repr(([str(each[1]) for each in ARRAYS.values()], *tables, [*map(apply, _laws)]))


def apply(name):
    return _laws[name](2)


class Run:
    """Nothing in a script's text leads to its methods."""

    __made = 0

    def __init__(self):
        Run.__made += 1

    def fill(self, value):
        for each in ARRAYS.values():
            each[1] = value
        LAYERS[0][0]["depth"] = BASINS[1999]["area"] = value
        return value

    def compute(self, value):
        SPEEDS[:] = np.sqrt(value)
        return value

    def slide(self, value):
        global _sliding
        _sliding = 2 * value
        return value

    def choose(self, value):
        setattr(options, f"option{value}", value)
        return value

    def append(self, value):
        _order.append(value)
        return value

    def register(self, value, law=float):
        def checked(stress):
            return law(stress) * value

        _laws["flow"] = checked
        return value


class Camp:
    """It cannot be pickled."""

    def __init__(self):
        self._lock, self.leader = threading.Lock(), None


class Core:
    """Its pickle resets what is public, and gives each copy a number of its own."""

    def __init__(self):
        self.depth, self.site, self.layers, self.handle = 1, "summit", np.ones(2), os.urandom(8)

    def __reduce__(self):
        return Core, ()


def option(name):
    return globals()[f"_{name}"]
