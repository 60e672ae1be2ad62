"""A set arrives with the order that it had."""

import os
import random
import subprocess
import sys

import pandas as pd
import pytest

from tessel.values import codec, sets


@pytest.fixture(autouse=True)
def fixed_seed(monkeypatch):
    monkeypatch.setattr(sets, "has_fixed_seed", True)


@pytest.mark.parametrize("others", [[], [None, ..., ("a", 1), *map(str, range(99))]])
@pytest.mark.parametrize("seed", range(4))
def test_a_copy_iterates_as_the_set_does(seed, others, monkeypatch):
    monkeypatch.setattr(sets, "has_fixed_seed", bool(others))
    draw = random.Random(seed)
    pool = [*range(0, 800, 8), 0.5, -3.25, (850, 500), 2**70, *others]
    for _ in range(200):
        value = set(draw.sample(pool, draw.randrange(len(pool))))
        for item in draw.sample(pool, draw.randrange(len(pool))):
            value.discard(item)
        for original in value, frozenset(value):
            (copy,) = codec.decode(b"".join(codec.encode([original])))
            assert list(copy) == list(original)
            assert [item in copy for item in pool] == [item in original for item in pool]


@pytest.mark.parametrize("count", [2, 30, 128])
def test_strings_keep_their_order_under_another_hash_seed(count):
    source = f"""if 1:
        import sys
        from tessel.values import codec
        names = set(map(str, range({count})))
        sys.stdout.buffer.writelines(codec.encode([names, list(names)]))
    """
    env = os.environ | {"PYTHONHASHSEED": "12345"}
    copy, order = codec.decode(subprocess.check_output([sys.executable, "-c", source], env=env))
    assert list(copy) == order
    assert [n for n in range(300) if str(n) in copy] == list(range(count))
    copy.update(map(str, range(300)))
    assert len(copy) == 300


def test_a_set_in_a_series_keeps_its_order():
    names = {f"station{n}" for n in range(300)} - {f"station{n}" for n in range(0, 300, 3)}
    (copy,) = codec.decode(b"".join(codec.encode([pd.Series([names])])))
    assert list(copy[0]) == list(names)
