"""A made-up library whose routines set handlers and seed generators on the side."""

import signal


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
