"""What a script supplies, syncs and prints is bounded in bytes, and no more tightly than needed."""

import json
import subprocess
from unittest import mock

import pytest

from tessel.core import blobs
from tessel.core.backlog import Backlog
from tessel.core.extents import Extents
from tessel.protocol.nodes import Extent, Ran
from tessel.protocol.work import Part
from tests.support.clusters import running_cluster
from tests.support.scripts import write_files

SYNCS = """
    import os, sys, numpy as np, tessel

    @tessel.task
    def field(number):
        return np.full(250_000, number)

    print(sum(int(tessel.sync(field(n))[-1]) for n in range(int(sys.argv[1]))), flush=True)
    if sys.stdin.read():
        os.kill(os.getpid(), 9)
"""


def test_synced_values_stay_for_a_resumed_run(tmp_path):
    write_files(folder := tmp_path / "work", {"script.py": SYNCS})
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "48MB"]) as cluster:
        for stdin in "die", "":
            run = cluster.runner.run(folder, args=[8], stdin=stdin)  # Of 2 MB, on both nodes.
            assert run.stdout == "28\n", str(run)
        assert run.report["executed"] == 0, str(run)


def test_output_behind_a_failure_waits_outside_memory(cluster, tmp_path):
    script = """
        import tessel

        @tessel.task(retries=0)
        def fail():
            raise KeyError

        @tessel.task
        def chatter(member):
            print(str(member % 10) * 1_000_000)
            return member + 1

        failed = fail()
        tessel.sync([chatter(member) for member in range(400)])
        tessel.sync(chatter(0))
        try:
            tessel.sync(failed)
        except KeyError:
            pass
    """
    write_files(tmp_path, {"script.py": script})
    words = [*cluster.runner.words, "--report", "report.json", "script.py"]
    out = subprocess.run(words, cwd=tmp_path, stdout=subprocess.PIPE, check=True).stdout
    assert out == b"".join(b"%d" % (member % 10) * 1_000_000 + b"\n" for member in range(401))
    assert json.loads((tmp_path / "report.json").read_text())["master_peak_bytes"] < 350e6


def test_scratch_files_are_freed_while_earlier_tasks_run(tmp_path):
    """The first task waits for the last, and the stores hold a tenth of the files between."""
    script = """
        import os, time, tessel
        from tessel import ReadFile, WriteFile

        @tessel.task
        def await_flag(flag):
            while not os.path.exists(flag):
                time.sleep(0.05)

        @tessel.task
        def write(path: WriteFile, number):
            path.write_bytes(bytes([number]) * 2_000_000)

        @tessel.task
        def read(path: ReadFile):
            return path.read_bytes()[-1]

        def member(number):
            write(path := tessel.scratch(), number)
            return read(path)

        @tessel.task
        def raise_flag(flag, numbers):
            open(flag, "w").close()
            return sum(numbers)

        flag = tessel.untracked(os.path.abspath("flag"))
        await_flag(flag)
        print(tessel.sync(raise_flag(flag, [member(number) for number in range(200)])))
    """
    write_files(folder := tmp_path / "work", {"script.py": script})
    with running_cluster(tmp_path / "cluster", 2, 2, ["--store-size", "48MB"]) as cluster:
        run = cluster.runner.run(folder)
    assert run.stdout == f"{sum(range(200))}\n", str(run)


@pytest.mark.parametrize("teller", ["write", "read"])
def test_a_scratch_file_is_kept_if_a_task_names_it_unlike_those_before(cluster, tmp_path, teller):
    script = """
        import os, sys, tessel
        from tessel import ReadFile, WriteFile

        TELLER = sys.argv[1]

        @tessel.task
        def write(path: WriteFile, number):
            path.write_bytes(os.urandom(2000))
            return str(path) if TELLER == "write" and number % 100 == 99 else ""

        @tessel.task
        def read(path: ReadFile, number):
            return path.read_bytes(), str(path) if TELLER == "read" and number % 100 == 99 else ""

        def member(number):
            path = tessel.scratch()
            return write(path, number), read(path, number)

        tessel.sync(member(0))
        for written, (data, seen) in tessel.sync([member(number) for number in range(300)]):
            if text := written or seen:
                print(open(text, "rb").read() == data)
    """
    write_files(tmp_path, {"script.py": script})
    run = cluster.runner.run(tmp_path, args=[teller])
    assert run.stdout == "True\n" * 3 and "runs again" not in run.stderr, str(run)


def test_a_node_is_behind_by_its_own_rate_until_it_catches_up():
    backlog = Backlog()
    for host, pack in ("slow", 4), ("fast", 5):
        large = [Extent(pack, 0, 9, 0), Extent(pack, 64, 10**7, 0)]
        for _ in range(100):
            backlog.on_ran(host, Ran(0, None, large, None), 0.0)
    backlog.on_stored("fast", 5, 50, 0.5)
    backlog.on_stored("slow", 4, 50, 50.0)
    assert list(backlog.behind) == ["slow"] and 40 < backlog.behind["slow"] < 60
    backlog.on_stored("slow", 4, 99, 99.0)
    assert not backlog.behind


def supplied(count, free):
    """Return blobs of 10 MB that the script has dropped, each with an unfinished reader."""
    shelf = mock.Mock()
    shelf.disk.free_bytes.return_value = free
    table = blobs.Blobs(0, Extents(), shelf)
    for blob in range(-1, -1 - count, -1):
        table.put(Part(10**7, 0, path="blob"))
        table.acquire(blob)
        table.drop(blob)
    return table


def test_only_blobs_that_wait_for_a_core_hold_the_script_back():
    table = supplied(1000, free=10**12)
    table.review([], has_tasks=True)
    assert table.fullness > 1
    table.review([[table.extent[row]] for row in range(1, 901)], has_tasks=True)
    assert table.fullness < 0.5


def test_blobs_take_only_half_of_a_small_disk():
    table = supplied(30, free=2 * 10**8)
    table.review([[table.extent[row]] for row in range(1, 31)], has_tasks=True)
    assert table.fullness > 1


def test_the_blobs_of_failed_tasks_do_not_block_the_script_for_ever():
    table = supplied(1000, free=10**12)
    table.review([], has_tasks=False)
    assert table.fullness == 0
