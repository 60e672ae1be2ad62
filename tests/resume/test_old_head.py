"""The only head comes back from a backup made during an earlier job of the same command."""

import shutil

from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, sys, tessel

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        count = int(open(path).read())
        with open(path, "w") as file:
            file.write(str(count + 1))

    step("count")
    tessel.barrier()
    if os.path.exists(tessel.untracked("../stop")):
        sys.exit(3)
    step("count")
"""


def test_later_jobs_are_not_undone(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE, "count": "100"})
    head, stop = tmp_path / "cluster/data/head0", tmp_path / "stop"

    def run():
        return cluster.runner.run(work).status, (work / "count").read_text()

    def swap_head(away, back):
        cluster.down()
        head.rename(tmp_path / away)
        shutil.copytree(tmp_path / back, head)
        cluster.up()

    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        stop.touch()
        assert run() == (3, "101")
        swap_head("backup", "backup")
        stop.unlink()
        assert run() == (0, "102")
        stop.touch()
        assert run() == (3, "103")
        swap_head("latest", "backup")
        stop.unlink()
        assert run() == (1, "103")
        swap_head("old", "latest")
        assert run() == (0, "104")
