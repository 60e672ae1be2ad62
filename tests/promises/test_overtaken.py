"""A script that wakes after a later run has finished leaves that run's files alone."""

from tests.support.scripts import read_files, write_files

SCRIPT = """
    import os, sys, threading, time
    from pathlib import Path
    import psutil
    import tessel

    @tessel.task
    def save(path: tessel.WriteFile):
        Path(path).write_text("new")

    save("first.txt")
    tessel.barrier()
    paused = psutil.Process().children() if sys.stdin.read() else []
    for child in paused:  # So that the master cannot yet tell it of the takeover.
        child.suspend()
    if paused:
        Path("../paused").touch()
        while not os.access("../wake", os.F_OK):
            time.sleep(0.02)
        threading.Timer(1, lambda: [child.resume() for child in paused]).start()
    save("second.txt")
"""


def test_a_woken_script_sets_no_file_aside(cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": SCRIPT, "first.txt": "old", "second.txt": "old"})
    with cluster.runner.start(work, stdin="pause") as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        new = cluster.runner.run(work)
        (tmp_path / "wake").touch()
        woken = old.finish()
    assert (new.status, woken.status) == (0, 1), f"{new}\n{woken}"
    assert (work / "second.txt").read_text() == "new"
    assert read_files(work) == new.files
