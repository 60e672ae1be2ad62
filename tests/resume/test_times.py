"""A done task runs again for a file's new time only if it may have read that."""

import os

import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT

STUDY = """
    import os, subprocess
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    @task
    def asks(path: {mode}):
        ran("asks")
        return os.stat(path)[8] > 10**9

    @task
    def program(path: {mode}):
        ran("program")
        return int(subprocess.check_output(["date", "+%s", "-r", path])) > 10**9

    @task
    def reads(path: {mode}):
        ran("reads")
        return os.path.isfile(path) and os.path.getsize(path) == len(open(path).read())

    {first}
    print(sync([each("forcing") for each in (asks, program, reads)]))
    pause()
"""


def stopped(cluster, folder, mode, first=""):
    job = Job(
        folder, cluster.runner, {SCRIPT: STUDY.format(mode=mode, first=first), "forcing": "1"}
    )
    os.utime(job.folder / "forcing", (5, 5))
    job.stop_part_way()
    return job


@pytest.mark.parametrize("mode", ["ReadFile", "str"])
def test_a_touch_runs_those_that_could_tell(mode, cluster, tmp_path):
    job = stopped(cluster, tmp_path, mode)
    os.utime(job.folder / "forcing", (10**9 + 1, 10**9 + 1))
    outcome, ran = job.run()
    assert (outcome.stdout, set(ran)) == ("[True, True, True]\n", {"asks", "program"}), str(outcome)


@pytest.mark.parametrize("mode", ["ReadFile", "str"])
def test_a_file_that_each_run_writes_runs_no_program_again(mode, cluster, tmp_path):
    outcome, ran = stopped(cluster, tmp_path, mode, 'Path("forcing").write_text("2")').run()
    assert (outcome.stdout, set(ran) - {"asks"}) == ("[True, True, True]\n", set()), str(outcome)
