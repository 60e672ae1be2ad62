"""The compiled helpers agree with what they stand in for."""

import marshal
import sys
import threading

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tessel.values import codec
from tessel.values._guard import Guard
from tessel.values._marshal import dumps_within
from tessel.values.catalog import catalog
from tessel.values.errors import CannotTravel
from tessel.values.places import make_guard

ATOMS = st.one_of(
    *(st.none(), st.booleans(), st.floats(), st.complex_numbers(), st.binary()),
    *(st.integers(), st.sampled_from([2**31 - 1, 2**31, -(2**31), -(2**31) - 1, "\ud800"])),
    *(st.text(), st.text("ab"), st.integers(4080, 4100).map("x".__mul__)),
)
TREES = st.recursive(
    ATOMS,
    lambda inner: st.lists(inner) | st.lists(inner).map(tuple) | st.dictionaries(ATOMS, inner),
)


@given(TREES)
def test_trees_have_marshals_bytes(tree):
    data = marshal.dumps(tree, 2)
    assert codec.dumps(tree) == dumps_within(tree, len(data)) == data
    assert dumps_within(tree, len(data) - 1) is None


def test_a_deep_value_is_refused_whatever_the_recursion_limit():
    chain, errors, limit = [], [], sys.getrecursionlimit()
    for _ in range(100_000):
        chain = [chain]

    def encode():
        try:
            codec.encode([chain])
        except CannotTravel as error:
            errors.append(str(error))

    sys.setrecursionlimit(10**6)
    try:
        thread = threading.Thread(target=encode)
        thread.start()
        thread.join()
    finally:
        sys.setrecursionlimit(limit)
    assert "nested too deeply" in errors[0]


def test_a_guard_holds_again_when_a_change_is_undone():
    table, one, other = {"a": 1.0, "b": None}, bytearray(64), bytearray(64)
    guard = Guard()
    guard.keep_size(table)
    for key in "abc":
        guard.keep_entry(table, key)
    guard.expect_memory(memoryview(one), other)
    for holder, key, value in (table, "a", 1), (table, "b", 0), (one, 63, 1):
        assert guard()
        old, holder[key] = holder[key], value
        assert not guard()
        holder[key] = old
    table["c"] = table.pop("b")
    assert not guard()


CHANGES = [
    "function.__code__ = (lambda x=0, *, y=0: cell + 1).__code__",
    "function.__defaults__ = (True,)",
    "function.__kwdefaults__ = {'y': 1}",
    "function.__doc__ = 'new'",
    "function.more = 1",
    "function.__closure__[0].cell_contents = 1.0",
    "del function.__closure__[0].cell_contents",
    "Model.rate = 1.0",
    "del Model.rate",
    "Model.more = 1",
    "names['SCALE'] = True",
    "names['ABSENT'] = 1",
]


@pytest.mark.parametrize("change", CHANGES)
def test_the_guard_sees_each_change(change):
    cell, names, scope = 1, {"SCALE": 1}, {}

    def function(x=1, *, y=1):
        return cell

    class Model:
        rate, calls = 1, 0

    namespace = catalog.namespace(names)
    fields = "__code__", "__defaults__", "__kwdefaults__", "__doc__"
    watched = [(function, name) for name in fields] + [(function.__closure__[0], "cell_contents")]
    watched += [(Model, "rate"), (namespace, "SCALE"), (namespace, "ABSENT")]
    holds = make_guard(watched, [vars(function), vars(Model)])
    for Model.calls in range(3):
        names["unwatched"] = function()
        assert holds()
    exec(f"def change(function, Model, names, cell): {change}", scope)
    scope["change"](function, Model, names, cell)
    assert not holds()


def test_constants_decode_together():
    atoms = [None, True, 2**80, -0.0, 1j, "é", b"\x00"]
    groups = [b"".join(codec.encode([atom])) for atom in atoms]
    assert marshal.dumps(codec.decode_constants(groups), 2) == marshal.dumps(atoms, 2)
    others = [(1, "a"), np.float64(2), ((), (np.int32(3), 4))]
    groups += [b"".join(codec.encode([other])) for other in others]
    assert repr(codec.decode_constants(groups)) == repr(atoms + others)
    for mutable in [1], (1, [2]), np.zeros(1), (np.zeros(1000),):
        assert codec.decode_constants([*groups, b"".join(codec.encode([mutable]))]) is None
