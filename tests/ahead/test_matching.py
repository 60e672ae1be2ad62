"""Which differences in their encoded arguments keep an attempt from standing for a call."""

import marshal

import pytest

from tessel.core.ahead.matching import _serve_alike
from tessel.protocol.work import FOLDERS, HUGE_OR_PENDING, HUGE_SIZE, OLD_SIZES, REPLACING, TIMES


def arguments(path="/out", digits=b"2", sizes=b" 100", folders=b"", times=b"", value=1):
    description = marshal.dumps((0o22, "/work", [path]), 2) + REPLACING % digits
    for form, rows in (OLD_SIZES, sizes), (FOLDERS, folders), (TIMES, times):
        description += form % (len(description), rows) if rows else b""
    return marshal.dumps([value, description], 2)


@pytest.mark.parametrize(
    ("call", "attempt"),
    [
        ({"times": b" 0:ab:1"}, {"times": b" 0:cd:12345"}),
        ({"sizes": b" 7"}, {"sizes": b" 100000"}),
        ({"sizes": b" 7"}, {"sizes": b" %d" % HUGE_OR_PENDING}),
        ({"sizes": b" "}, {"sizes": b" %d" % HUGE_OR_PENDING}),
        ({"sizes": b" 7", "folders": b" 0:1:1"}, {"sizes": b" 100000", "folders": b" 0:1:1"}),
        ({"path": "/tessel-scratch-a/1000000003/f"}, {"path": "/tessel-scratch-a/1000000009/f"}),
    ],
)
def test_what_no_scout_can_know_may_differ(call, attempt):
    assert _serve_alike(arguments(**call), arguments(**attempt))


@pytest.mark.parametrize(
    "call",
    [
        {"value": 2},
        {"path": "/other"},
        {"digits": b"3"},
        {"digits": b"0", "sizes": b""},
        {"sizes": b" 101"},
        {"sizes": b" 0"},
        {"sizes": b" "},
        {"folders": b" 0:1:1"},
    ],
)
def test_nothing_else_may(call):
    assert not _serve_alike(arguments(**call), arguments())


def test_a_huge_size_stands_for_no_pending_file_and_none_stands_for_an_empty_one():
    assert not _serve_alike(arguments(sizes=b" "), arguments(sizes=b" %d" % HUGE_SIZE))
    assert not _serve_alike(arguments(sizes=b" 0"), arguments(sizes=b" %d" % HUGE_OR_PENDING))
