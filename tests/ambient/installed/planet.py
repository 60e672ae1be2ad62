"""A made-up library that keeps its settings in every way that Python has."""

import contextlib
import contextvars
import functools
import os
import random
import threading


class Law:
    """An object, and so no plain data."""

    def __init__(self, gravity):
        self.gravity = gravity


class _Options:
    def __init__(self):
        self._digits = 3
        self.limits = {"wind": {"most": 30}}

    @property
    def digits(self):
        return self._digits

    @digits.setter
    def digits(self, digits):
        self._digits = int(digits)


class _Units:
    name = "N"


_law, _local, _laws = Law(9.8), threading.local(), {}
_scale = contextvars.ContextVar("scale", default=1)
_stream = random.Random()
_log, _table = None, None
options = _Options()


def land_on(gravity):
    global _law
    previous, _law = _law.gravity, Law(gravity)
    return previous


def set_gravity(gravity):
    land_on(gravity)


def adopt(law):
    global _law
    _law = law


def gravity():
    return _law.gravity


@functools.cache
def units():
    return _Units()


@contextlib.contextmanager
def underwater(depth):
    _local.depth = depth
    try:
        yield
    finally:
        del _local.depth


def depth():
    return getattr(_local, "depth", 0)


def magnify(factor):
    _scale.set(factor)


def scale():
    return _scale.get()


def law(name):
    def add(function):
        _laws[name] = function
        return function

    return add


def teach(name, function):
    if name in _laws:
        raise KeyError(f"{name} is known already")
    _laws[name] = function


def obey(name, *arguments):
    return _laws[name](*arguments)


def drive(function):
    _laws["driven"] = None
    function()


def consult(table):
    global _table
    _table = table


def look_up(key):
    return _table[key]


def load(path):
    with open(path) as file:
        land_on(float(file.read()))


def announce(text):
    _laws[text] = None
    print(text)


def report(path, text):
    _laws[text] = None
    with open(path, "a") as file:
        file.write(text)


def keep_log(path):
    global _log
    _log = open(path, "w", buffering=1)  # noqa: SIM115


def log(text):
    print(text, file=_log)


def only_here():
    """It fails in a worker, whose parent is another process."""
    if os.environ.setdefault("PLANET_PROCESS", str(os.getpid())) != str(os.getpid()):
        raise RuntimeError("this is another process")
    land_on(1.0)


def seed(number):
    _stream.seed(number)


def shake(number):
    """It seeds too, by making a new generator."""
    global _stream
    _stream = random.Random(number)


def draw():
    return _stream.random()


class Moon:
    known = {}  # noqa: RUF012

    def __init_subclass__(cls):
        if "name" in vars(cls):
            cls.known[cls.name] = cls


class Workshop:
    """It removes the files that it and its like have made."""

    made = []  # noqa: RUF012

    def make(self, name):
        with open(name, "w") as file:
            file.write(name)
        self.made.append(name)
        return name

    def __del__(self, remove=os.remove):
        while self.made:
            remove(self.made.pop())


class _Reporter:
    def __init__(self):
        self._modules = {}

    def say(self, module, text):
        print(self._modules.setdefault(module, module.strip("_")), text)


class _Counter:
    def __init__(self):
        self._numbers = {}

    def number(self, name):
        return self._numbers.setdefault(name, len(self._numbers))


class _Gate:
    def __init__(self):
        self._lock, self.width = threading.Lock(), 1

    def widen(self, width):
        self.width = width


reporter, counter, gate = _Reporter(), _Counter(), _Gate()


#: No import finds its class, as with mpmath's constants.
pi = type("constant", (Law,), {})(3.14)


def has_constant():
    return type(_law) is type(pi)


class Survey:
    def __init__(self):
        self.depths = []

    def __reduce__(self):
        return Survey, ()


class Station:
    def __init__(self, meter):
        self.meter = meter

    def __getstate__(self):
        return dict(vars(self))


visibility, weather = 10, {"sky": "clear"}


@contextlib.contextmanager
def fog(metres):
    global visibility
    before = visibility, weather["sky"]
    visibility, weather["sky"] = metres, "grey"
    try:
        yield
    finally:
        visibility, weather["sky"] = before


def sight():
    return visibility, weather["sky"]
