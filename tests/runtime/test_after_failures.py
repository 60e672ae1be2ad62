"""What a failed task left, and what it read, when nodes are lost or low on room."""

import json
import os
import shutil
import signal
import subprocess

import pytest

from tests.cluster.heads import kill, members
from tests.resume.jobs import Job
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, TIMEOUT_SECONDS
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

BLOWS_UP = """
    from control import pause
    from tessel import *

    @task
    def member(history: ReadWriteFile):
        with open(history, "a") as file:
            file.write("STEP 0.25\\n" * 200_000)
        raise FloatingPointError("blew up")

    result = member("history.txt")
    pause()
    try:
        sync(result)
    except FloatingPointError as error:
        print(error)
    print(len(open("history.txt").readlines()))
"""


def test_the_loss_of_what_a_failed_task_wrote_stops_the_job(tmp_path):
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        job = Job(tmp_path, cluster.runner, {SCRIPT: BLOWS_UP, "history.txt": "header\n"})
        (job.control / "hold").touch()
        with cluster.runner.start(job.folder) as script:
            script.wait_for(lambda: any(j["failed"] for j in cluster.status()["jobs"]), "a failure")
            nodes = [members(cluster)[name] for name in ("node0", "node1")]
            for node in nodes:
                kill(node)
            for node in nodes:
                shutil.rmtree(node["data_dir"] + "/packs-1")
            cluster.up()
            (job.control / "hold").unlink()
            assert script.wait() and "it will be tried anew" in script.stderr, str(script)
        assert job.run()[0].stdout == "blew up\n200001\n"


YEARS = """
    import os, sys, time
    from control import FOLDER, ran
    from tessel import *

    @task
    def spin_up(size):
        ran("spin_up")
        return os.urandom(size)

    @task
    def year(state):
        assert os.path.exists(FOLDER + "/mended")
"""
UNCAUGHT = """
    forcing = spin_up(13 * 10**6)
    barrier()
    try:
        sync(year(spin_up(9000)))
    finally:
        time.sleep(1)  # Ten of the master's looks at the disks.
"""
COUNTED = """
    failures = 0
    for _ in range(3):
        result = year(spin_up(9000))
        try:
            sync(result)
        except AssertionError:
            failures += 1
            time.sleep(0.5)
    sys.exit(failures)
"""


def test_an_error_that_ends_the_script_keeps_its_inputs_on_low_disks(tmp_path):
    with running_cluster(tmp_path / "cluster", 2, 1, ["--store-size", "16MB"]) as cluster:
        job = Job(tmp_path, cluster.runner, {SCRIPT: YEARS + UNCAUGHT})
        assert "AssertionError" in job.run()[0].stderr
        (job.control / "mended").touch()
        outcome, ran = job.run()
    assert outcome.status == 0 and not ran, str(outcome)


def run_on_a_low_disk(job, home, commands):
    """Others have left 40 MB free in `home`, which is TESSEL_HOME."""
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
        pytest.skip("it needs a file system of its own")
    home.mkdir()
    mount = f"mount -t tmpfs -o size=200m tmpfs {home} && fallocate -l 160M {home}/others"
    return subprocess.run(
        ["unshare", "-rm", "sh", "-c", f"{mount}\n{commands}"],
        cwd=job.folder,
        env=os.environ | {"TESSEL_HOME": str(home), "TESSEL_SLOTS": "2"},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def test_nothing_is_given_up_if_that_would_leave_the_disks_as_low(tmp_path):
    job = Job(tmp_path, EMBEDDED, {SCRIPT: YEARS + COUNTED})
    run = f"{TESSEL} run {SCRIPT}; echo $?"
    mend = "touch ../control/mended"  # The caught failures stand for one more run.
    done = run_on_a_low_disk(job, tmp_path / "home", f"{run}; {mend}; {run}; {run}")
    assert done.stdout == "3\n3\n0\n", done.stderr
    assert (job.control / "ran").read_text().split() == ["spin_up"] * 3


def test_an_embedded_member_that_cannot_start_for_a_while_is_not_given_up(tmp_path):
    source = """
    sync(spin_up(1))
    __import__("control").pause()
    print(len(sync(spin_up(2))))
    """
    job = Job(tmp_path, EMBEDDED, {SCRIPT: YEARS + source})
    (job.control / "hold").touch()
    with EMBEDDED.start(job.folder, env={"TESSEL_HOME": str(tmp_path / "home")}) as script:
        script.wait_for((job.control / "paused").exists, "the pause")
        [cluster] = tmp_path.glob("home/jobs/*")
        aside = (disk := cluster / "data/head0").rename(tmp_path / "aside")
        disk.touch()
        os.kill(json.loads((cluster / "run/head0.json").read_text())["pid"], signal.SIGKILL)
        script.wait_for(lambda: "keeps failing" in script.stderr, "the notice")
        disk.unlink()
        aside.rename(disk)
        (job.control / "hold").unlink()
        assert (script.wait(), script.stdout) == (0, "2\n"), str(script)


def test_only_the_crash_that_an_error_names_leaves_its_files(tmp_path):
    script = """
        import os, tessel

        @tessel.task(retries=3)
        def model(log: tessel.WriteFile):
            with open(log, "w") as file:
                file.write("blew up")
            os._exit(1)

        model("log")
    """
    write_files(tmp_path / "work", {SCRIPT: script})
    outcome = EMBEDDED.run(tmp_path / "work", env={"TESSEL_HOME": str(tmp_path / "home")})
    (kept,) = (tmp_path / "home/killed").iterdir()
    assert str(kept) in outcome.stderr, str(outcome)
