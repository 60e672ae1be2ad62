"""Values survive the codec, and equal values give equal bytes in every process."""

import os
import subprocess
import sys
import threading

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tessel.values import blanks
from tessel.values.codec import decode, decode_like_arrays, encode
from tessel.values.errors import CannotTravel, TaskMisuse
from tessel.values.members import members


def encoded(*group):
    return b"".join(encode(group))


def round_trip(*group):
    return decode(encoded(*group))


ATOMS = st.none() | st.booleans() | st.integers() | st.floats() | st.text() | st.binary()
VALUES = st.recursive(
    ATOMS,
    lambda inner: (
        st.lists(inner)
        | st.tuples(inner, inner)
        | st.dictionaries(st.integers() | st.text(), inner)
    ),
    max_leaves=12,
)


@given(VALUES)
@settings(derandomize=True, deadline=None)
def test_containers_survive(value):
    (copy,) = round_trip(value)
    assert repr(copy) == repr(value)
    assert encoded(copy) == encoded(value)


def random_view(rng):
    shape = rng.integers(1, 40, rng.integers(1, 4))
    dtype = np.dtype(rng.choice(["f4", "f8", "c16"]))
    offset = int(rng.random() < 0.2)  # Unaligned.
    array = np.ndarray(shape, dtype, bytearray(shape.prod() * dtype.itemsize + 1), offset)
    array[...] = rng.standard_normal(shape) * 10.0 ** rng.integers(-3, 4, shape)
    view = array[
        tuple(slice(rng.integers(2) or None, None, rng.choice([1, 1, -1, 2, -3])) for _ in shape)
    ]
    if rng.random() < 0.2:
        view = np.broadcast_to(view, (3, *view.shape))
    return view.transpose(rng.permutation(view.ndim))


def test_layouts_keep_float_results():
    rng = np.random.default_rng(0)
    for _ in range(1500):
        view = random_view(rng)
        (copy,) = round_trip(view)
        for operation in (
            np.sum,
            lambda a: a.sum(0),
            lambda a: a.sum(-1),
            np.tanh,
            lambda a: a @ a.T if a.ndim < 3 else a,
        ):
            assert np.array(operation(copy)).tobytes() == np.array(operation(view)).tobytes()
        assert copy.flags.writeable == view.flags.writeable
        assert encoded(copy) == encoded(view)


@pytest.mark.parametrize("size", [6, 600])
def test_views_of_one_array_stay_views(size):
    grid = np.arange(size * 4.0).reshape(size, 4)
    left, right, column, other = round_trip(grid[:-1], grid[:0:-1], grid[:, 1], np.ones(3))
    left[1, 1] = -1
    assert (right[-1, 1], column[1], other.tolist()) == (-1, -1, [1, 1, 1])


def test_columns_travel_without_their_grid():
    grid = np.zeros((1000, 1000))
    assert len(encoded(grid[:, 0], grid[:, 1])) < 20_000


@pytest.mark.parametrize("wrap", [lambda array: array, lambda array: {"field": array}])
def test_large_array_uses_the_memory_that_it_is_given(wrap):
    memory = np.frombuffer(encoded(wrap(np.arange(100_000.0))), np.uint8).copy()
    (value,) = decode(memory.data)
    array = value["field"] if isinstance(value, dict) else value
    assert np.shares_memory(array, memory)
    assert array.flags.writeable
    assert (array.ctypes.data - memory.ctypes.data) % 64 == 0


def test_bytes_are_the_same_whatever_the_hash_seed_or_identities():
    source = """if 1:
        import sys, numpy as np
        from tessel.values.codec import fingerprint
        class Station:
            def __init__(self, name): self.name = name
        def text(): return "same text" if sys.argv[1] == "1" else " ".join(["same", "text"])
        names = ["a", "b", "c", "d"][:: int(sys.argv[1])]
        print(fingerprint([
            set(names), set(map(Station, names)), frozenset([None, (1, "x"), 2.5, *names]),
            text(), text(), np.dtype("f8"), np.dtype("f8", copy=sys.argv[1] == "1"),
        ]))
    """
    answers = {
        subprocess.check_output(
            [sys.executable, "-c", source, order], env=os.environ | {"PYTHONHASHSEED": seed}
        )
        for order, seed in [("1", "1"), ("-1", "2")]
    }
    assert len(answers) == 1


def test_error_names_the_value_that_cannot_travel():
    with pytest.raises(CannotTravel, match=r"\['runs'\]\[1\] cannot be sent.*lock"):
        encode([{"runs": [0, threading.Lock()]}])


def test_unknown_format_is_refused():
    with pytest.raises(ValueError, match="unknown value format 99"):
        decode(b"\x63")


def test_members_are_the_objects_held_from_outside():
    held = [1]
    root = {"held": held, "own": [2], "twice": [np.zeros(2)] * 2}
    assert [id(member) for member in members(root)] == [id(root), id(held)]


def test_decoding_in_place_reaches_a_detached_member():
    held = [1]
    root = {"held": held}
    copy, inner = round_trip(root, held)
    inner.append(2)
    copy["held"] = "gone"
    decode(encoded(copy, inner), into=[root, held])
    assert (root, held) == ({"held": "gone"}, [1, 2])


@pytest.mark.parametrize("dtype", ["f4", "f8", "c16", "i8"])
def test_blank_shows_what_was_not_written(dtype):
    blank = blanks.make((2, 3), np.dtype(dtype), np.empty((2, 3), dtype, "F").strides)
    assert blank.flags.f_contiguous
    blank[0] = 0
    blank[1] += 1
    with pytest.raises(TaskMisuse, match=r"3 of its 6 items.*\(1, 0\)"):
        blanks.require_written(blank, "out")
    blank[1] = 0 if dtype == "i8" else np.nan
    blanks.require_written(blank, "out")


def test_garbage_does_not_make_a_member():
    root = {"own": [1]}
    cycle = [root["own"]]
    cycle.append(cycle)
    del cycle
    assert len(members(root)) == 1


def test_only_arrays_of_one_shape_and_type_are_decoded_together():
    def decoded(*values):
        return decode_like_arrays([b"".join(encode([value])) for value in values])

    given = [np.arange(6.0).reshape(2, 3) + shift for shift in (0, 0, 5)]
    found = decoded(*given)
    assert np.array_equal(found, given)
    assert all(each.flags.owndata and each.flags.writeable for each in found)
    for other in given[0].reshape(3, 2), given[0].astype(np.int64), np.zeros(7), 1.0, [given[0]]:
        assert decoded(given[0], other) is None and decoded(other, given[0]) is None
