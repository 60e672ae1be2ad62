"""A task that runs again must give the same bytes, or a lost output could not be made again."""

import marshal
import shutil

from tessel.trees import tree
from tests.resume.jobs import Job
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT

FREED = """
    import os, random, shutil
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    @task
    def make(run: WriteDir, namelist: ReadFile):
        ran("make")
        run.mkdir(exist_ok=True)
        shutil.copy2(namelist, run)
        for name in random.SystemRandom().sample("abcdefghij", 10):
            (run / name).write_text(name * 20_000)

    @task
    def step(run: ReadWriteDir):
        ran("step")
        (run / "a").write_text((run / "a").read_text() + "+")

    @task
    def size(run: ReadDir):
        return os.path.getsize(run / "a")

    @task
    def write(namelist: WriteFile):
        Path(namelist).write_text("each reader sees another time")

    write("namelist")
    make(run := scratch(), "namelist")
    # task(abs)(0)
    step(run)
    # print(size(run))
    step(run)
    print(sync(size(run)))
    barrier()
    pause()
"""


def test_bytes_do_not_depend_on_when_files_were_written(cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, {SCRIPT: FREED})
    job.stop_part_way()
    job.edit(SCRIPT, "# ", "")
    assert job.finish()[1]["make"] == 1


LOST = """
    import os, random
    from control import pause, ran
    from tessel import *

    @task
    def make(run: WriteDir):
        ran("make")
        run.mkdir()
        for name in random.SystemRandom().sample("abcdefghij", 10):
            (run / name).write_text(name * 20_000)

    @task
    def count(run: ReadDir):
        return len(os.listdir(run))

    make(run := scratch())
    barrier()
    pause()
    print(count(run))
"""


def test_files_that_come_in_any_order_are_made_again_with_every_copy_lost(tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        job = Job(tmp_path, cluster.runner, {SCRIPT: LOST})
        job.stop_part_way()
        cluster.down()
        for packs in list(tmp_path.glob("cluster/**/packs-1/*")):
            shutil.rmtree(packs)
        cluster.up()
        assert job.finish()[1]["make"] == 1


def test_stamps_are_no_part_of_what_the_disk_holds(tmp_path):
    (tmp_path / "a").write_text("a")
    stamps = {"/a": tree.Stamp(1, age=3, later=2)}
    content = tree.Tree(b"".join(tree.Packed(str(tmp_path)).stamp(stamps)))
    assert content.stamps == stamps
    assert b"".join(content.unstamped()) == b"".join(tree.Packed(str(tmp_path)))


def test_stamps_that_were_stored_with_ranks_keep_their_order():
    rows = {"/a": (3, None, True, False), "/b": (1, 5, False, False), "/c": (0, None, False, False)}
    stamps = tree.Tree(marshal.dumps(rows, 2) + tree.ending([("", 0o40755, 0)])).stamps
    found = [(stamp.is_written, stamp.time_ns, stamp.later) for stamp in stamps.values()]
    assert found == [(1, None, 0), (1, 5, 2), (0, None, 3)]


COPIES = """
    import os, shutil, subprocess, time
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    def copy(source, target):
        ran(target)
        subprocess.run(["cp", "-p", source, target], check=True)

    @task
    def both(source: ReadFile, target: WriteFile):
        copy(source, target)

    @task
    def reads(source: ReadFile, target):
        copy(source, target)

    @task
    def writes(source, target: WriteFile):
        copy(source, target)

    @task
    def drops(source: ReadFile, target: WriteFile):
        ran(target)
        shutil.copy2(source, target)
        Path(target).write_text("with a time of its own")

    Path("namelist").write_text("new in each run")
    time.sleep(0.02)
    for function in both, reads, writes, drops:
        function("namelist", function.__name__)
    barrier()
    pause()
    times = [os.stat(name).st_mtime_ns for name in ("namelist", "both", "reads", "writes")]
    print(len(set(times)))
"""


def test_a_copy_has_the_time_of_its_source_after_a_resume(cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, {SCRIPT: COPIES})
    job.stop_part_way()
    assert set(job.finish()[1]) == {"both", "reads", "writes"}
