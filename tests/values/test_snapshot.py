"""A snapshot of many containers encodes none of them, and still sees every change."""

import numpy as np
import pytest

from tessel.values import codec, snapshot
from tessel.values._contents import count_references, risen
from tessel.values.members import all_objects


def records():
    return [{"id": n, "height": n * 0.5, "tags": [(n, {n})], "rain": np.ones(2)} for n in range(50)]


def swap_order(record):
    record["id"] = record.pop("id")


def replace_twice(record):
    record["height"] = None  # This frees the number, and the next one gets its address.
    record["height"] = record["id"] * 0.25


CHANGES = [
    swap_order,
    replace_twice,
    lambda record: record.update(more=1),
    lambda record: record.popitem(),
    lambda record: record["tags"].append(0),
    lambda record: record["tags"].clear(),
    lambda record: record["tags"][0][1].add(-1),
    lambda record: record["rain"].fill(2),
    lambda record: record["rain"].resize((1, 2), refcheck=False),
]


def snapshot_of(value):
    return snapshot.Snapshot([value], {}, decoded=all_objects([value]))


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_shows(change):
    taken = snapshot_of(value := records())
    assert taken.holds()
    change(value[33])
    assert not taken.holds()


def test_containers_are_not_encoded(monkeypatch):
    sizes, encode = [], codec.Encoding
    monkeypatch.setattr(codec, "Encoding", lambda v, **k: sizes.append(len(v)) or encode(v, **k))
    assert snapshot_of([{"id": n} for n in range(100)]).holds()
    assert not any(sizes)


def test_a_dtype_is_still_watched():
    taken = snapshot_of([*records(), (dtype := np.dtype([("a", "f8")]),)])
    dtype.names = ("b",)
    assert not taken.holds()


def test_a_new_reference_shows():
    counts = count_references(objects := [[n] for n in range(5)])
    assert risen(objects, counts) == []
    kept = objects[3]
    assert risen(objects, counts) == [kept]
