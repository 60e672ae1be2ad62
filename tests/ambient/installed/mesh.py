"""A made-up library that keeps what its first caller has asked for."""

import numpy as np

_grid, _cell, _cache, _areas = None, None, {}, {}


class Cell:
    def __init__(self, width):
        self.width = width


def cell(width=1.0):
    global _cell
    if _cell is None:
        _cell = Cell(width)
    return _cell


def grid(step=1.0):
    global _grid
    if _grid is None:
        _grid = [step * at for at in range(4)]
    return _grid


def levels(count=2):
    if "levels" not in _cache:
        _cache["levels"] = np.arange(count)
    return _cache["levels"]


def area(cell):
    if cell not in _areas:
        _areas[cell] = cell * 1.5
    return _areas[cell]


def total_area():
    return sum(_areas.values())


def add_up(cell):
    if cell not in _areas:
        _areas[cell] = cell * 1.5
    return sum(_areas.values())


class Survey:
    def __init__(self):
        self.total = total_area()
