"""The bases of a large folder that a unit is told to fetch."""

import marshal

import pytest

from tessel.core.portions import Needs
from tessel.protocol.work import DESCRIPTION, Body, Call, portion_key

PORTIONS = [(portion_key(name), at) for at, name in enumerate(["/a", "/b/a", "/b/c", "/b.x", "/c"])]


def call(parts, inputs):
    paths = [(1, 0, "path", (), ((part, ""),)) for part in parts]
    fields = [None] * DESCRIPTION + [marshal.dumps((0, "", [None, ["list", *paths]]))]
    return Call(0, 1, 0, marshal.dumps(fields), inputs)


@pytest.mark.parametrize(
    ("calls", "bases"),
    [
        ([call(["/b/c"], [7])], [2]),
        ([call(["/b/b"], [7])], [1]),
        ([call(["/b"], [7])], [0, 1, 2]),
        ([call(["/c", "/a"], [8, 7]), call(["/d"], [7, 8])], [0, 4]),
        ([call(["/c"], [7]), call([""], [7])], [0, 1, 2, 3, 4]),
        ([call(["/c"], [7, 7])], [0, 1, 2, 3, 4]),
        ([call(["/c"], [8])], [0, 1, 2, 3, 4]),
    ],
)
def test_a_unit_needs_those_of_the_paths_that_it_takes(calls, bases):
    assert Needs(Body(calls, [], {}, {}, 0.0)).bases(7, PORTIONS) == bases
