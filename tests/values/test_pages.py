"""A hash from memory is the true one, whatever happens to the pages."""

import mmap
import os

import numpy as np
import pytest

from tessel.values import arrays, pages, tracker
from tessel.values._digest import Sample, doubtful
from tessel.values.outlines import take_digest


def settle(array):
    """Hash an array until it has a guard, if this kernel can give one."""
    for _ in range(40):
        pages.content_hash(array)


@pytest.mark.parametrize("size", [3000, 1_000_000])
def test_a_settled_array_is_not_read_again(size, monkeypatch):
    try:
        tracker.page_map()
    except OSError:
        pytest.skip("this kernel gives no guards, so the other tests here show only plain hashing")
    for table in "_guards", "_debts":  # They are kept by address, from earlier tests too.
        monkeypatch.setattr(pages, table, {})
    # It has its pages to itself, since a write to a neighbour on them would end its guard.
    settle(array := np.frombuffer(mmap.mmap(-1, 8 * size, access=mmap.ACCESS_COPY)))
    expected = arrays.content_hash(array)
    monkeypatch.delattr(arrays, "content_hash")
    assert pages.content_hash(array) == expected


@pytest.mark.parametrize("size", [3000, 10_000, 1_000_000])
def test_every_write_shows(size):
    generator = np.random.default_rng(size)
    for _ in range(30):
        array = np.zeros(size)
        settle(array)
        for view in array, array[::3], array[size // 2 :]:
            assert pages.content_hash(view) == arrays.content_hash(view)
            view[generator.choice([0, len(view) // 2, -1])] += 1
            assert pages.content_hash(view) == arrays.content_hash(view)


def test_a_system_call_may_write_a_guarded_array():
    array = np.ones(1_000_000)
    settle(array)
    with open("/dev/zero", "rb", buffering=0) as zeros:
        assert zeros.readinto(array[500_000:500_100]) == 800
    assert pages.content_hash(array) == arrays.content_hash(array)


def test_a_forked_child_sees_its_own_writes():
    array = np.ones(1_000_000)
    settle(array)
    if (child := os.fork()) == 0:
        array[500_000] = 2
        os._exit(pages.content_hash(array) != arrays.content_hash(array))
    assert os.waitpid(child, 0)[1] == 0


def test_no_changed_array_passes_among_many_neighbours():
    generator, samples = np.random.default_rng(0), [Sample() for _ in range(200)]
    for sample in samples:
        sample.instance = np.zeros(generator.integers(1000, 9000))
    for _ in range(50):
        for sample in doubtful(samples):
            settle(sample.instance)
            take_digest(sample)
        changed = list(generator.choice(samples, 3))
        for sample in changed:
            sample.instance[generator.choice([0, 500, -1])] += 1
        assert set(changed) <= set(doubtful(samples))
