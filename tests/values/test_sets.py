"""A set arrives with the order that it had."""

import os
import random
import subprocess
import sys

import pandas as pd
import pytest

from tessel.values import codec, sets
from tests.support.scripts import SCRIPT, write_files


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


@pytest.mark.parametrize("others", [[], [0, -2, "", None]])
@pytest.mark.parametrize("count", [2, 129, 3000])
def test_objects_keep_their_order(count, others):
    def names(items):
        return [getattr(each, "args", each) for each in items]

    value = {*map(ValueError, range(count)), *others}
    copy, items = codec.decode(b"".join(codec.encode([value, list(value)])))
    assert names(copy) == names(value)
    assert all(each in copy for each in items)
    assert copy.isdisjoint(range(1, 99))
    for number in range(1, 99):
        copy.add(number)
    assert copy == {*items, *range(1, 99)}


@pytest.mark.parametrize("nans", [1, 9])
@pytest.mark.parametrize("count", [2, 500])
def test_nans_keep_their_places(count, nans):
    value = {*map(str, range(count)), *(float("nan") for _ in range(nans))}
    (copy,) = codec.decode(b"".join(codec.encode([value])))
    assert str(copy) == str(value)
    assert all(each in copy for each in copy)


def test_a_huge_set_of_objects_that_a_task_writes_stays_quick_to_search(cluster, tmp_path):
    script = """
        import sys, tessel
        class Agent:
            pass
        @tessel.task
        def step(living: tessel.ReadWrite[set]):
            living.pop()
        living = {Agent() for _ in range(5000)}
        size = sys.getsizeof(living)  # A table that is laid out is several times as large.
        step(living)
        print(len(tessel.sync(living)), sys.getsizeof(living) <= size)
    """
    write_files(tmp_path, {SCRIPT: script})
    assert cluster.runner.run(tmp_path).stdout == "4999 True\n"
