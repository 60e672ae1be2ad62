"""The arithmetic of `members.py` and `fields.py`.

It is all cell by cell, so `member` can be a column of numbers, and a check does many at once.
"""

import numpy as np

PERIOD = 127  #: Cells after which a field repeats, so that a large one is cheap to check.
_PRIME = 2**31 - 1


def draw(*keys):
    """Return a number from 0 to 1 that looks random."""
    mixed = 12345
    for key in keys:
        mixed = (mixed + key) * 48271 % _PRIME
        mixed = (mixed * mixed + 1) % _PRIME
    return mixed / _PRIME


def step_seconds(median, member, year):
    """Members differ by a factor of two. One step in 30 takes twice its usual time, or up to 4x."""
    slowness = 2 ** ((draw(member, 0) + draw(member, -1) - 1) / 2)
    luck = (1 - draw(member, year)) ** -0.25 / 2**0.25
    return median * slowness * np.minimum(luck, 4)


def forcing():
    return 28 * draw(np.arange(PERIOD))


def start(base, member):
    return base + 3 * draw(member, -2)


def advance(state, member, year):
    state *= 0.9 + draw(member, year, 1) / 50
    state += 1.3 + 0.03 * year


def digest(field):
    return field.view(np.uint64).sum(axis=-1)
