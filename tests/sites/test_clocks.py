"""File systems whose clock is another machine's, or that keep only whole seconds."""

import subprocess
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import pytest

from tessel.paths import dates, true_times
from tessel.system import clocks
from tests.support.scripts import EMBEDDED, write_files

SECOND = 10**9
DISKS = {
    "server behind": {"DISK_AHEAD_NS": -10 * SECOND - 1, "DISK_TICK_NS": 20_000_003},
    "server ahead": {"DISK_AHEAD_NS": 10 * SECOND + 1, "DISK_TICK_NS": 20_000_003},
    "whole seconds": {"DISK_TICK_NS": SECOND, "DISK_KEEPS_NS": SECOND},
    "both": {"DISK_AHEAD_NS": -3600 * SECOND, "DISK_TICK_NS": SECOND, "DISK_KEEPS_NS": SECOND},
}


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    path = tmp_path_factory.mktemp("disk") / "odd_disk.so"
    source = Path(__file__).with_name("odd_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-w", source, "-o", path, "-ldl"], check=True)
    return path


@pytest.fixture(params=DISKS)
def run(request, library, tmp_path):
    env = {name: str(value) for name, value in DISKS[request.param].items()}

    def run(script):
        write_files(tmp_path, {"script.py": script})
        outcome = EMBEDDED.run(
            tmp_path, env={**env, "LD_PRELOAD": str(library), "TESSEL_SLOTS": "4"}
        )
        assert outcome.status == 0, outcome
        return outcome.stdout

    return run


def test_quick_rewrites_of_an_input_are_seen(run):
    printed = run("""
        from pathlib import Path
        from tessel import ReadFile, sync, task

        @task
        def read(path: ReadFile):
            return int(path.read_text())

        results = []
        for number in range(100, 300):
            Path("input").write_text(str(number))
            results += [read(Path("input")), read(Path("input"))]
        print(sync(results))
    """)
    assert printed == f"{sorted([*range(100, 300)] * 2)}\n"


def test_files_have_times_in_program_order(run):
    printed = run("""
        import os, time
        from pathlib import Path
        from tessel import WriteFile, barrier, sync, task

        @task
        def save(path: WriteFile, seconds):
            time.sleep(seconds)
            path.write_text("state")

        Path("0").write_text("the script's")
        time.sleep(1.1)
        for number in range(1, 5):
            save(Path(str(number)), 0.5 - number / 10)
        sync(Path("3"))
        barrier()
        time.sleep(0.1)
        Path("5").write_text("the script's")
        time.sleep(0.1)
        save(Path("6"), 0)
        print(*sorted("6543210", key=os.path.getmtime))
    """)
    assert printed == "0 1 2 3 4 5 6\n"


def test_files_of_one_tick_are_in_order_for_the_script_and_its_tasks(run):
    printed = run("""
        import os, subprocess, time
        from pathlib import Path
        from tessel import ReadFile, WriteFile, barrier, task

        @task
        def save(path: WriteFile):
            Path(path).touch()

        def order(paths: list[ReadFile]):
            return "".join(sorted(paths, key=lambda path: getattr(os.stat(path), "st_m" + "time")))

        for own, first, second in "abc", "def", "ghi":
            Path(own).touch()
            save(first), save(second)
        barrier()
        print(order(names := list("ihgfedcba")), task(order)(names))
        subprocess.run("true > j", shell=True)
        print(order(["j", *names]))
    """)
    assert printed == "abcdefghi abcdefghi\nabcdefghij\n"


def test_copies_and_undeclared_files_of_one_tick_are_in_order(run):
    printed = run("""
        import os, shutil
        from pathlib import Path
        from tessel import WriteFile, barrier, task, untracked

        for library in os.environ["LD_PRELOAD"].replace(":", " ").split():
            untracked(library)  # Tessel's C code, below the simulated disk, sees other times.

        @task
        def save(path: WriteFile):
            Path(path).touch()

        def order(names):
            return "".join(sorted(names, key=os.path.getmtime))

        for name in "abcd":
            save(name)
        barrier()
        for name in "dbca":
            shutil.copy2(name, name.upper())
        print(order("DCBA"), task(order)("dcba"))
    """)
    assert printed == "ABCD abcd\n"


def test_a_file_that_is_touched_again_is_newer_than_earlier_outputs(run):
    printed = run("""
        import os
        from pathlib import Path
        from tessel import WriteFile, barrier, task

        @task
        def save(path: WriteFile):
            Path(path).touch()

        for output, own in "ab", "cd", "ef", "gh":
            Path(own).touch()
            save(output)
            Path(own).touch()
        barrier()
        print("".join(sorted("hgfedcba", key=os.path.getmtime)))
    """)
    assert printed == "abcdefgh\n"


@pytest.mark.parametrize(
    ("old_ms", "delay_ms", "is_publishing"),
    [(None, 4, False), (None, 80, False), (0, 4, False), (-20, 0, True)],
    ids=["new", "long tick", "same tick", "looked at too soon"],
)
def test_a_write_follows_earlier_calls_though_the_servers_clock_stands(
    old_ms, delay_ms, is_publishing, monkeypatch
):
    server, local, shown = 110 * SECOND, 100 * SECOND, {}

    def dated(ms):
        when = server + ms * 10**6
        return SimpleNamespace(st_dev=1, st_mtime_ns=when, st_ctime_ns=when)

    def lstat(path):
        if path not in disk:
            raise FileNotFoundError(path)
        return disk[path]

    def give(status, when, *, is_change):
        shown[status.st_mtime_ns, is_change] = when

    disk = {"/job": dated(0)} | ({} if old_ms is None else {"/job/own": dated(old_ms)})
    monkeypatch.setattr(dates, "lstat", lstat)
    monkeypatch.setattr(true_times, "give", give)
    monkeypatch.setattr(clocks, "read", lambda _: clocks.Reading(server, 1, False))
    monkeypatch.setattr(clocks, "local", lambda: clocks.Reading(local, 1, True))
    times = dates.Dates(lambda: 3)
    times.saw_write("/job/own", is_of_status=True)  # `Path.touch` tries `utime`, and then `open`.
    local += delay_ms * 10**6
    times.saw_write("/job/own")
    if is_publishing:
        with monkeypatch.context() as patch:
            patch.setattr(dates, "is_own_thread", lambda: True, raising=False)
            times.date_own_files()
    disk["/job/own"] = dated(0)
    times.reach({"/job/output": 2}, 1)
    assert shown.get((server, False), server) > times.of("/job/output", 2)[-1]


def test_a_program_waits_until_the_servers_clock_has_moved(monkeypatch, tmp_path):
    slept, tick = [], 20 * 10**6

    def local():
        return clocks.Reading(100 * SECOND + round(sum(slept) * SECOND), 1, True)

    def server(_=None):
        return clocks.Reading((local().now_ns + 10 * SECOND) // tick * tick, 1, False)

    monkeypatch.setattr(clocks, "local", local)
    monkeypatch.setattr(clocks, "read", server)
    monkeypatch.setattr(dates, "time", SimpleNamespace(sleep=slept.append))
    times, output = dates.Dates(lambda: 3), str(tmp_path / "output")
    times.saw_write(str(tmp_path / "own"))
    times.reach({output: 2}, 1)
    times.before_program()
    assert server().now_ns > times.of(output, 2)[-1]


def test_a_write_precedes_later_calls_though_the_publisher_is_held_up(monkeypatch):
    """The publisher has taken the write's row, when the script goes on to write another file."""
    server, next_ticket, shown = 90 * SECOND, 3, {}
    disk = {"/job": SimpleNamespace(st_dev=1, st_mtime_ns=0, st_ctime_ns=0)}

    def lstat(path):
        if path not in disk:
            raise FileNotFoundError(path)
        return disk[path]

    def give(status, when, *, is_change):
        shown[is_change] = when

    class Interrupted(deque):
        def remove(self, row):
            super().remove(row)
            times.saw_write("/job/later")

    monkeypatch.setattr(dates, "lstat", lstat)
    monkeypatch.setattr(true_times, "give", give)
    monkeypatch.setattr(clocks, "read", lambda _: clocks.Reading(server, 1, False))
    monkeypatch.setattr(clocks, "local", lambda: clocks.Reading(100 * SECOND, 1, True))
    times = dates.Dates(lambda: next_ticket)
    times.saw_write("/job/own")
    when, next_ticket = server + 20 * 10**6, 5
    disk["/job/own"] = SimpleNamespace(st_dev=1, st_mtime_ns=when, st_ctime_ns=when)
    times._own = Interrupted(times._own)
    times.date_own_files()
    times.reach({"/job/tasks": 4}, 1)
    assert shown[False] < times.of("/job/tasks", 4)[-1]
