"""The order in which held attempts start."""

import heapq
import math
import random

import pytest

from tessel.core.ahead.lengths import Lengths

CORES = 32


def schedule(lengths, members, first=0, has_end=True):
    """Run members, each a chain of calls as (numbers, seconds). Return the order and the share.

    The spine stays as far ahead as the master wants, and the script passes all that has ended.
    """
    held, running, order, ended = [], [], [], set()
    now, known, passed, finale = 0.0, 0, 0, math.inf

    def enter(member, call):
        start = lengths.start_for("model", members[member][call][0], (first + member, call))
        heapq.heappush(held, (start, member, call))

    while passed < len(members):
        while known < len(members) and len(held) < (0.5 + lengths.waves) * CORES:
            lengths.begin_member((first + known, 0), CORES)
            enter(known, 0)
            known += 1
        if known == len(members) and has_end:
            lengths.end_spine((first + known, 0))
        if finale != (finale := lengths.finale):
            for entry in [
                each for each in held if lengths.is_in_finale((first + each[1], each[2]))
            ]:
                held.remove(entry)
                heapq.heapify(held)
                enter(*entry[1:])
        if held and len(running) < CORES:
            order.append(call := heapq.heappop(held)[1:])
            heapq.heappush(running, (now + members[call[0]][call[1]][1], *call))
            continue
        now, member, call = heapq.heappop(running)
        lengths.learn(
            "model", members[member][call][0], (first + member, call), members[member][call][1]
        )
        if call + 1 < len(members[member]):
            enter(member, call + 1)
        else:
            ended.add(member)
        while passed in ended:
            passed += 1
        lengths.pass_to((first + passed, 0))
    return order, sum(seconds for each in members for _, seconds in each) / CORES / now


def members_of(power=1.0, calls=1):
    rng = random.Random(0)
    sizes = [min(rng.lognormvariate(0, 0.8), 5) for _ in range(400)]
    return [[([rng.random(), size, 7.0], min(size**power, 5))] * calls for size in sizes]


@pytest.mark.parametrize("calls", [1, 5])
@pytest.mark.parametrize("power", [1, 0.7, -1])
def test_members_whose_length_follows_an_argument_end_together(power, calls):
    assert schedule(lengths := Lengths(), members_of(power, calls))[1] > 0.95
    assert 1 < lengths.waves < 9


def test_other_members_of_one_call_start_in_program_order():
    members = [[([1.0], seconds)] for ((_, seconds),) in members_of()]
    order, _ = schedule(lengths := Lengths(), members)
    assert order == sorted(order)
    assert lengths.waves == 0


def test_the_last_members_of_many_calls_share_the_slots():
    """In program order, four and a half waves take as long as five."""
    assert schedule(Lengths(), [[([], 1.0)] * 10] * (9 * CORES // 2))[1] > 0.95


@pytest.mark.parametrize("count", [CORES + 8, 2 * CORES + 16])
def test_a_few_long_members_more_than_the_slots_take_no_whole_wave(count):
    rng = random.Random(0)
    members = [[([], rng.uniform(3, 7)) for _ in range(12)] for _ in range(count)]
    assert schedule(Lengths(), members)[1] > 0.92 > schedule(Lengths(), members, has_end=False)[1]


def test_a_spine_that_ends_behind_another_starts_no_finale():
    lengths = Lengths()
    for member in range(2 * CORES):
        lengths.begin_member((member, 0), CORES)
        for call in range(2):
            lengths.start_for("model", [], (member, call))
    lengths.end_spine((1, 0))
    assert not lengths.is_in_finale((CORES, 0))
    lengths.end_spine((2 * CORES - 1, 0))
    assert lengths.is_in_finale((CORES, 0))
    assert not lengths.is_in_finale((0, 0))
    lengths.begin_member((2 * CORES, 0), CORES)
    assert not lengths.is_in_finale((CORES, 0))


def test_after_a_wrong_guess_a_members_later_call_goes_first():
    schedule(lengths := Lengths(), members := [[([], 1.0)] * 4] * (4 * CORES))
    lengths.start_again(has_wasted=True)
    order, _ = schedule(lengths, members, first=len(members))
    assert order.index((0, 3)) < order.index((CORES, 0))
    lengths = Lengths()
    schedule(lengths, members)
    lengths.start_again(has_wasted=False)
    order, _ = schedule(lengths, members, first=len(members))
    assert order.index((0, 3)) > order.index((CORES, 0))


@pytest.mark.parametrize("number", [0.0, -1.0, math.inf, math.nan, 1e308, 5e-324])
def test_any_number_gives_a_finite_start(number):
    schedule(lengths := Lengths(), members_of())
    for at in range(400, 403):
        lengths.begin_member((at,), 0)
        assert math.isfinite(lengths.start_for("model", [number] * 3, (at,)))
        lengths.learn("model", [number] * 3, (at,), 0.0)
        lengths.learn("model", [number] * 1000, (at,), 1.0)
        lengths.pass_to((at,))
