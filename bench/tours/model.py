"""The arithmetic of `study.py`, and its steps' lengths."""

import hashlib

import numpy as np

CELLS = 250


def lengths(members, years, seconds):
    """Steps take up to four times their least, and members differ by a fifth either way."""
    draws = np.random.default_rng(0)
    own = np.minimum(1 + draws.pareto(3, (members, years)), 4)
    own *= draws.uniform(0.8, 1.2, (members, 1))
    return own * (seconds / own.mean())


def start(member):
    return np.arange(CELLS) * 1e-3 + member * 0.37


def advance(state, year):
    state *= 0.99
    state += year * 0.1


def digest(total, peaks):
    return hashlib.sha256(total.tobytes() + np.array(peaks).tobytes()).hexdigest()[:16]


def expected(members, years):
    """Return the digest that a run must print."""
    states, peaks = start(np.arange(members)[:, None]), []
    for year in range(years):
        advance(states, year)
        peaks.append(states[:, -1].copy())
    return digest(sum(states, np.zeros(CELLS)), np.array(peaks).T.ravel())
