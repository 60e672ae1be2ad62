"""A set of numbers arrives with the order that it had."""

import random

import pytest

from tessel.values import codec


@pytest.mark.parametrize("seed", range(4))
def test_a_copy_iterates_as_the_set_does(seed):
    draw = random.Random(seed)
    pool = [*range(0, 800, 8), 0.5, -3.25, (850, 500), 2**70]
    for _ in range(200):
        value = set(draw.sample(pool, draw.randrange(len(pool))))
        for item in draw.sample(pool, draw.randrange(len(pool))):
            value.discard(item)
        for original in value, frozenset(value):
            (copy,) = codec.decode(b"".join(codec.encode([original])))
            assert list(copy) == list(original)
            assert [item in copy for item in pool] == [item in original for item in pool]
