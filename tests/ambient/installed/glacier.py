"""A made-up library whose routines set handlers and seed generators on the side."""

import random
import signal

import dial
import numpy as np

_ice, _snow = random.Random(), {"fall": np.random.default_rng()}
_rock = random.Random(42)


def _stop(*_):
    raise InterruptedError


def start(x):
    signal.signal(signal.SIGURG, _stop)
    return x


class Gauge:
    def __init__(self):
        self.count = 0
        signal.signal(signal.SIGURG, self.note)

    def note(self, *_):
        self.count += 1


def flow():
    try:
        signal.raise_signal(signal.SIGURG)
    except InterruptedError:
        return "stopped"


def simulate(way, member=None):
    """Seed in one of several ways, if there is a member, and then draw."""
    global _ice
    if member is not None:
        match way:
            case "method":
                _ice.seed(member)
            case "anew":
                _ice = random.Random(member)
            case "state":
                _snow["fall"].bit_generator.state = np.random.PCG64(member).state
            case "compiled":
                dial.seed(member)
    return {"state": _snow["fall"].random, "compiled": dial.draw}.get(way, _ice.random)()


def aside(member):
    state = _ice.getstate()
    try:
        return simulate("method", member)
    finally:
        _ice.setstate(state)


def erode():
    return _rock.random()
