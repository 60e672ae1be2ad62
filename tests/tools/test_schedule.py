"""Dividing and ordering the suite loses no test."""

from collections import namedtuple

import pytest

from tests.support.schedule import in_suite, long_ones_first, share_of

Item = namedtuple("Item", "nodeid")


def items(name, count):
    return [Item(f"tests/{name}[{number}]") for number in range(count)]


def test_a_test_is_repeated_on_all_versions_or_one_or_none():
    every, one, none = items("a/x", 20), items("a/y", 20), items("b/x", 20)
    lists = {"everywhere": ["a/x"], "divided": ["a/"]}
    run = [test for number in range(3) for test in share_of(every + one + none, number, 3, lists)]
    assert sorted(run) == sorted(every * 3 + one)


def test_a_suite_keeps_all_or_a_share_or_none_and_always_the_same():
    faults, table, none = items("a/x", 20), items("a/y", 400), items("b/x", 20)
    shares = {"": 1, "a/y": 4, "b/": 0}
    kept = in_suite(faults + table + none, shares)
    assert kept[:20] == faults and set(kept[20:]) < set(table) and 70 < len(kept[20:]) < 130
    assert set(kept) < set(in_suite(items("a/y", 500) + faults + none, shares))


def test_an_entry_whose_tests_were_renamed_is_an_error():
    with pytest.raises(pytest.UsageError, match="names gone/"):
        share_of(items("a/x", 1), 0, 1, {"everywhere": ["a/"], "divided": ["gone/"]})


def test_each_worker_begins_with_a_long_test():
    short, long = items("a/x", 8), items("test_an_edit_runs_only_what_it_touches", 3)
    expected = [long[0], *short[:2], long[1], *short[2:5], long[2], *short[5:]]
    assert long_ones_first(short + long, 3) == expected
