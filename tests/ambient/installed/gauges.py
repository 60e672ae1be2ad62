"""A made-up library whose own code only ever adds to its data, as if to keep statistics."""

_levels = [0]


class Tally:
    def __init__(self):
        self.count = 0

    def __add__(self, amount):
        self.count += amount


tally = Tally()


def levels():
    return _levels


def show():
    return repr((tally.count, _levels))
