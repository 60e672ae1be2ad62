"""File systems whose clock is another machine's, or that keep only whole seconds."""

import subprocess
from pathlib import Path

import pytest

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
