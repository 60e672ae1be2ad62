"""Every copy is lost of results whose tasks read an undeclared file that has since changed."""

import shutil

import pytest

from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, time, tessel

    @tessel.task
    def member():
        return [int(open("namelist").read())] * 200_000

    runs = []
    for sensitivity in range(6):
        with open("namelist", "w") as file:
            print(sensitivity, file=file)
        runs.append(member())
        if sensitivity == 2 and os.path.exists(tessel.untracked("../early")):
            tessel.sync(runs[0])
    tessel.sync(tessel.task(lambda *runs: len(runs))(*runs))
    open(tessel.untracked("../done"), "w").close()
    while not os.path.exists(tessel.untracked("../go")):
        time.sleep(0.05)
    print([tessel.sync(run)[0] for run in runs])
"""


@pytest.mark.parametrize("when", ["running", "resumed", "before-the-later-calls"])
def test_they_are_done_anew_after_at_most_one_stop(tmp_path, when):
    is_running = when == "running"
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE})
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        with cluster.runner.start(work) as script:
            script.wait_for((tmp_path / "done").exists, "the members")
            if not is_running:
                script.kill()
            cluster.down()
            for folder in cluster.folder.glob("data/node*"):
                shutil.rmtree(folder)
            cluster.up()
            (tmp_path / "go").touch()
            script.wait()
            said = script.stderr
        if not is_running:
            if when == "before-the-later-calls":
                (tmp_path / "early").touch()
            said = cluster.runner.run(work).stderr
            (tmp_path / "early").unlink(missing_ok=True)
        assert "--fresh" not in said
        run = cluster.runner.run(work)
        assert (run.status, run.stdout) == (0, "[0, 1, 2, 3, 4, 5]\n"), f"{said}\n{run}"
