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


FOLDERS = """
    import os, subprocess
    from control import pause, ran
    from tessel import *

    @task
    def asks(path: {mode}):
        ran("asks")
        return int(os.path.getmtime(path))

    @task
    def program(path: {mode}):
        ran("program")
        return int(subprocess.check_output(["date", "+%s", "-r", path]))

    @task
    def lists(path: {mode}):
        ran("lists")
        return os.path.isdir(path) and os.path.exists(f"{{path}}/a")

    print(sync([each("in") for each in (asks, program, lists)]))
    {then}
    pause()
"""


def stopped_with_folder(cluster, folder, mode, then):
    job = Job(folder, cluster.runner, {SCRIPT: FOLDERS.format(mode=mode, then=then), "in/a": ""})
    os.utime(job.folder / "in", (1000, 1000))
    job.stop_part_way()
    return job


@pytest.mark.parametrize("mode", ["ReadDir", "str"])
def test_a_touch_of_a_folder_runs_those_that_read_its_time(mode, cluster, tmp_path):
    job = stopped_with_folder(cluster, tmp_path, mode, "")
    os.utime(job.folder / "in", (2000, 2000))
    outcome, ran = job.run()
    assert outcome.stdout.startswith("[2000, ") and "lists" not in ran, str(outcome)
    assert outcome.stdout == "[2000, 2000, True]\n" or (
        mode == "str" and "--fresh" in outcome.stderr
    )


@pytest.mark.parametrize("mode", ["ReadDir", "str"])
def test_the_jobs_own_change_of_a_folder_runs_nothing_again(mode, cluster, tmp_path):
    outcome, ran = stopped_with_folder(cluster, tmp_path, mode, 'open("in/b", "w").close()').run()
    assert (outcome.stdout, list(ran)) == ("[1000, 1000, True]\n", []), str(outcome)
    assert "--fresh" not in outcome.stderr
