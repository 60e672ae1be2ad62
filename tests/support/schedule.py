"""Which tests each suite has, which other Pythons repeat, and the order in which they run."""

import tomllib
from pathlib import Path

import pytest
import xxhash

SUITES = tomllib.loads((Path(__file__).parents[1] / "suites.toml").read_text())
_VERSIONS = tomllib.loads((Path(__file__).parents[1] / "versions.toml").read_text())

#: Parts of the names of tests that take about a minute, from `--durations`.
_LONG = """
    chain-changes-and-restores-a-part-that-the-script-reads
    test_a_line_that_reads_only_its_own_files_stops_costing_room
    test_a_resume_makes_the_synced_values_again_that_gave_way
    test_an_edit_runs_only_what_it_touches
    test_an_example_that_is_killed_twice_ends_as_it_does_sequentially[compiled]
    test_full_disks_stop_the_job_resumably
    test_nor_does_one_that_has_stopped_for_lack_of_room
    test_rewriting_changes_no_outcome[language]
    test_so_it_is_wherever_the_signal_comes[args0]
    test_the_mpi_example_outlives_a_node_and_two_allocations[apart]
"""


def in_suite(tests, shares):
    """Return the tests that a table of tests/suites.toml keeps."""
    entries = _longest_entries(tests, shares)
    return [test for test in tests if _is_drawn(test, 0, shares[entries[test]], salt=b"suite")]


def share_of(tests, number, count, lists=_VERSIONS):
    """Return what one of `count` other Pythons runs of the whole suite."""
    entries = _longest_entries(tests, lists["everywhere"] + lists["divided"])
    return [
        test
        for test in tests
        if test in entries
        and (entries[test] in lists["everywhere"] or _is_drawn(test, number, count))
    ]


def _longest_entries(tests, starts):
    entries = {}
    for start in sorted(starts, key=len):
        if not (named := [test for test in tests if test.nodeid.startswith(f"tests/{start}")]):
            raise pytest.UsageError(f"a list of tests names {start}, which has none")
        entries |= dict.fromkeys(named, start)
    return entries


def _is_drawn(test, number, count, salt=b""):
    return count > 0 and xxhash.xxh3_64_intdigest(salt + test.nodeid.encode()) % count == number


def long_ones_first(tests, workers):
    """`--dist worksteal` gives each worker an equal stretch. Begin those with the long tests."""
    long = [test for test in tests if any(part in test.nodeid for part in _LONG.split())]
    rest = [test for test in tests if test not in long]
    start = 0
    for worker in range(workers):
        rest[start:start] = long[worker::workers]
        start += (len(tests) - start) // (workers - worker)
    return rest
