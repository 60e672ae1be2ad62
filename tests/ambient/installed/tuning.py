"""A made-up library whose routines change the entries of its caches."""

import numpy as np


class Scheme:
    def __init__(self, weight):
        self.weight = weight


SMOOTH, ROUGH = Scheme(1.0), Scheme(2.0)
_cache, _fields, _areas, _scheme = {"lift": {"scale": 1.0}}, {}, {}, None
_numbered = {1: {"depth": 1.0}}
_named = {size: {str(at): {"depth": 1.0} for at in range(int(size))} for size in ("100", "2000")}


def deepen(factor=None):
    rows = _numbered[1], _named["100"]["1"], _named["2000"]["1"]
    for row in rows if factor else ():
        row["depth"] *= factor
    return [row["depth"] for row in rows]


def entry(key):
    if key not in _cache:
        _cache[key] = {"scale": 1.0}
    return _cache[key]


def scale(key):
    return entry(key)["scale"]


def tune(key, factor):
    old = scale(key)
    entry(key)["scale"] = old * factor
    return old


def is_rough(slope=0):
    global _scheme
    if _scheme is None:
        _scheme = ROUGH if slope > 1 else SMOOTH
    return _scheme is ROUGH


class Archive:
    def field(self, year, size=2**20):
        if year not in _fields:
            _fields[year] = np.full(size, year / 2)
        return _fields[year]

    def area(self, cell):
        if cell not in _areas:
            _areas[cell] = cell * 1.5
        return _areas[cell]

    def total(self):
        return float(sum(each[-1] for each in _fields.values()) + sum(_areas.values()))
