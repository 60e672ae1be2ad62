"""The order in which held attempts start."""

import heapq
import math
import random

import pytest

from tessel.core.ahead.lengths import Lengths

CORES = 32


def trained(seconds_for, rng):
    lengths = Lengths()
    for _ in range(32):
        numbers = [rng.random(), rng.lognormvariate(0, 0.8), 7.0]
        lengths.learn("model", numbers, seconds_for(numbers))
    return lengths


def order_of(lengths, members):
    starts = [lengths.start_for("model", each, (at,), CORES) for at, each in enumerate(members)]
    return sorted(range(len(members)), key=starts.__getitem__)


def span_of(durations):
    ends = [0.0] * CORES
    for seconds in durations:
        heapq.heapreplace(ends, ends[0] + seconds)
    return max(ends)


def members_of(rng):
    return [[rng.random(), min(rng.lognormvariate(0, 0.8), 5), 7.0] for _ in range(400)]


@pytest.mark.parametrize("power", [1, 0.7, -1])
def test_members_whose_length_follows_an_argument_end_together(power):
    rng = random.Random(0)

    def seconds_for(numbers):
        return min(numbers[1] ** power, 5)

    lengths, members = trained(seconds_for, rng), members_of(rng)
    durations = [seconds_for(members[at]) for at in order_of(lengths, members)]
    assert sum(durations) / CORES / span_of(durations) > 0.95
    assert 1 < lengths.waves < 8


def test_other_members_start_in_program_order():
    rng = random.Random(0)
    lengths = trained(lambda numbers: rng.lognormvariate(0, 0.8), rng)
    assert order_of(lengths, members_of(rng)) == list(range(400))
    assert lengths.waves == 0


def test_a_members_later_call_goes_first():
    rng = random.Random(0)
    order_of(lengths := trained(lambda numbers: numbers[1], rng), members_of(rng))
    assert lengths.start_for("model", [0.5, 0.1, 7.0], (390, 1), CORES) == 0
    lengths.start_again()
    assert lengths.start_for("model", [0.5, 0.1, 7.0], (390, 1), CORES) > 0


@pytest.mark.parametrize("number", [0.0, -1.0, math.inf, math.nan, 1e308, 5e-324])
def test_any_number_gives_a_finite_start(number):
    lengths = trained(lambda numbers: numbers[1], random.Random(0))
    for at in range(3):
        assert math.isfinite(lengths.start_for("model", [number] * 3, (at,), 0))
        lengths.learn("model", [number] * 3, 0.0)
        lengths.learn("model", [number] * 1000, 1.0)
