"""What a resumed run's tasks remove does not come back from the run before."""

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, shutil, sys, time
    from pathlib import Path
    from tessel import ReadWriteDir, ReadWriteFile, barrier, task, untracked

    STOP, STOPPED = untracked("../stop"), untracked("../stopped")

    @task
    def make(path: {mode}):
        {make}

    @task
    def remove(path: {mode}):
        {remove}

    @task
    def hold():
        while not os.path.exists(STOPPED):
            time.sleep(0.02)

    if os.path.exists(STOP):
        Path(STOPPED).touch()
    hold()  # Nothing is put on disk ahead of it.
    make("out")
    if os.path.exists(STOP):
        barrier()
        Path(STOPPED).unlink()
        os._exit(9)
    remove("out")
    Path(STOPPED).touch()
"""
KINDS = {
    "ReadWriteFile": ("Path(path).write_text('made')", "os.remove(path)"),
    "ReadWriteDir": ("os.mkdir(path); Path(path, 'x').write_text('made')", "shutil.rmtree(path)"),
}


@pytest.mark.parametrize("mode", KINDS)
def test_a_path_that_was_never_on_disk_in_this_run_stays_away(mode, cluster, tmp_path):
    work, (make, remove) = tmp_path / "work", KINDS[mode]
    write_files(work, {SCRIPT: SOURCE.format(mode=mode, make=make, remove=remove), "../stop": ""})
    assert "out" in cluster.runner.run(work).files
    (tmp_path / "stop").unlink()
    outcome = cluster.runner.run(work)
    assert (outcome.status, list(outcome.files)) == (0, [SCRIPT]), str(outcome)
