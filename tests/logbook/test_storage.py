"""Logbooks stay small, and no harm to one reaches a run."""

import os
import random

import pytest
from msgspec.msgpack import encode

from tessel.logbook import storage
from tessel.logbook.entries import Run
from tessel.system.runs import Runner


@pytest.fixture(autouse=True)
def own_home(tmp_path, monkeypatch):
    monkeypatch.setenv("TESSEL_HOME", str(tmp_path / "home"))


def written(job, entries, age=0):
    run = Run(job, 1, job, job, b"/", b"/", Runner.ourselves(), -age, ending="stopped")
    writer = storage.Writer(run)
    writer.begin()
    writer.write(storage.RUN, encode(run))
    for entry in entries:
        writer.write(storage.FAILED, encode(entry))
    for path in (folder := storage.folder() / job), *folder.iterdir():
        os.utime(path, (0, 10**9 - age))
    return run


def test_a_section_that_is_torn_anywhere_gives_its_whole_entries():
    run = written("a", [b"one", b"two", b"three"])
    [file] = storage.folder().glob("a/*.failed")
    whole, seen = file.read_bytes(), set()
    for size in range(len(whole) + 1):
        for rest in b"", bytes(50), b"\xff" * 50:
            file.write_bytes(whole[:size] + rest)
            seen.add(b" ".join(storage.read(run, storage.FAILED, bytes)))
    assert seen == {b"", b"one", b"two one", b"three two one"}


def test_a_section_stops_growing_at_its_limit(monkeypatch):
    monkeypatch.setitem(storage.LIMITS, storage.FAILED, 2500)
    run = written("a", [random.Random(seed).randbytes(1000) for seed in range(9)])
    assert len([*storage.read(run, storage.FAILED, bytes)]) == 3


def test_the_oldest_logbooks_go_for_their_number_and_the_oldest_sections_for_room():
    runs = [written(f"j{age}", [random.Random(age).randbytes(1000)], age) for age in range(5)]
    storage.drop_oldest(most_jobs=4, most_bytes=2500)
    assert storage.latest_runs() == runs[:4]
    assert [len([*storage.read(run, storage.FAILED, bytes)]) for run in runs] == [1, 1, 0, 0, 0]


def test_a_run_that_cannot_keep_a_logbook_says_so_and_finishes(desk):
    desk.home.mkdir()
    storage.folder().touch()
    desk.write("import tessel\nprint(tessel.task(abs)(-3))")
    outcome = desk.run()
    assert outcome.stdout == "3\n" and outcome.stderr.count("logbook ends here") == 1
