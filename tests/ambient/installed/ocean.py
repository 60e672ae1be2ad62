"""A made-up library whose routines change its settings on the side, among caches and counts."""

import contextvars
import functools
import threading

import numpy as np
import valve


class _Model:
    drag = 0

    def __init__(self):
        self.options = {"mixing": {"rate": 0}}


class _Slotted:
    __slots__ = ("tide",)


class Scheme:
    def __init__(self, order):
        self.order = order


def _make_closure():
    depth = 0

    def swap(new=None):
        nonlocal depth
        old, depth = depth, depth if new is None else new
        return old

    return swap


_salinity, _reference, _scheme = 0, None, Scheme(0)
_tracers, _hooks, _local = {}, [], threading.local()
_units = contextvars.ContextVar("units", default=0)
_model, _slotted, _depth = _Model(), _Slotted(), _make_closure()
_slotted.tide = 0
_wind, _work = np.zeros(2), np.zeros(2)
_is_ready, _grid, _areas, _runs, _serial = False, None, {}, 0, 0


def calibrate(value):
    global _salinity, _reference, _scheme
    _salinity, _reference, _scheme = value, value, Scheme(value)
    _Model.drag = _slotted.tide = _local.phase = value
    _model.options["mixing"]["rate"] = value
    _tracers["dye"] = value
    _hooks.append(value)
    _units.set(value)
    _depth(value)
    density.cache_clear()
    return 2 * value


def show():
    own = _Model.drag, _slotted.tide, getattr(_local, "phase", 0), _model.options, _depth()
    return repr((density(), _reference, _scheme.order, *own, _tracers, _hooks, _units.get()))


@functools.cache
def density():
    return _salinity


def check(value):
    if value > 20:
        calibrate(value)


def save(path, value):
    calibrate(value)
    with open(path, "a") as file:
        file.write(str(value))


class Run:
    """Nothing in a script's text leads to its methods."""

    def fit(self, value):
        return calibrate(value) if value else 0

    def report(self, digits):
        np.set_printoptions(precision=digits)
        return digits


def guard(value):
    global _scheme
    _scheme = Scheme(value)
    _scheme.source = (each for each in ())
    return value


def area(cell):
    """It starts the library, fills a cache and counts."""
    global _is_ready, _grid, _runs
    if not _is_ready:
        _grid, _is_ready = (each for each in ()), True
    if cell not in _areas:
        _areas[cell] = cell * 1.5
    _runs += 1
    return _areas[cell] + len(list(_grid))


def number():
    global _serial
    _serial += 1
    return _serial


def tune(value):
    valve.set_flow(value)
    valve.turn(value)
    return value


def label(text):
    valve.engrave(text)


def start(path, text):
    valve.engrave(text)
    with open(path, "a") as file:
        file.write(text)


def blow(speed):
    _wind[1] = speed
    return speed


def stress(drag):
    _work[:] = drag * _wind + 1
    return _work.tolist()


def flood(value):
    valve.set_flow(value)
    return value


def _import_solver(value):
    globals()["solver"] = abs
    return abs(value)


solver = _import_solver


def solve(value):
    return solver(value)


_tolerance = 1.0


class Solver:
    def solve(self, tolerance=None):
        global _tolerance
        if tolerance is not None:
            _tolerance = tolerance
        return 2 * _tolerance
