"""Which tests the other Pythons repeat, and the order in which workers get tests."""

import tomllib
import zlib
from pathlib import Path

import pytest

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


def share_of(tests, number, count, lists=_VERSIONS):
    """Return what one of `count` other Pythons runs of the whole suite."""
    is_run = {}
    for start in sorted(lists["everywhere"] + lists["divided"], key=len):
        if not (named := [test for test in tests if test.nodeid.startswith(f"tests/{start}")]):
            raise pytest.UsageError(f"tests/versions.toml names {start}, which has no tests")
        for test in named:
            is_ours = zlib.crc32(test.nodeid.encode()) % count == number
            is_run[test] = is_ours or start in lists["everywhere"]
    return [test for test in tests if is_run.get(test)]


def long_ones_first(tests, workers):
    """`--dist worksteal` gives each worker an equal stretch. Begin those with the long tests."""
    long = [test for test in tests if any(part in test.nodeid for part in _LONG.split())]
    rest = [test for test in tests if test not in long]
    start = 0
    for worker in range(workers):
        rest[start:start] = long[worker::workers]
        start += (len(tests) - start) // (workers - worker)
    return rest
