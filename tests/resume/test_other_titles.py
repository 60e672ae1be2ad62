"""A stopped job is known in a renamed or copied folder, where its script has another path."""

import subprocess

import pytest

from tests.support.scripts import EMBEDDED, SEQUENTIAL, write_files

COUNTER = """
    import os, tessel

    @tessel.task
    def step(state: tessel.ReadWriteFile):
        count = int(open(state).read())
        with open(state, "w") as file:
            file.write(str(count + 1))

    for turn in range(4):
        step("state")
        tessel.barrier()
        assert str(turn) != open(tessel.untracked(os.environ["STOP"])).read(), "stop here"
"""
#: The script, the folder that is renamed or copied, its new name, and the job's folder in that.
PLACES = {
    "quotes": ("job.py", "project/run", "project/run (größe)", "."),
    "script above": ("../job.py", "project", "other", "run"),
}


@pytest.fixture(params=PLACES)
def stopped(request, tmp_path):
    """Return the old folder, a function that moves it by a command, and one that runs the job."""
    script, source, target, inner = PLACES[request.param]
    tmp_path.chmod(0o1777)
    write_files(old := tmp_path / "project/run", {"state": "100", script: COUNTER})

    def run(folder, *options, runner=EMBEDDED, stop=""):
        (tmp_path / "stop").write_text(stop)
        env = {"STOP": str(tmp_path / "stop"), "TESSEL_SLOTS": "2"}
        outcome = runner.run(folder, script, options=options, env=env)
        return outcome.status, (folder / "state").read_text(), outcome.stderr

    def move(*command):
        subprocess.run([*command, source, target], cwd=tmp_path, check=True)
        return tmp_path / target / inner

    assert run(old, stop="1")[:2] == (1, "102")
    return old, move, run


@pytest.mark.parametrize("how", ["-a", "-r --preserve=timestamps"])
def test_a_copy_is_refused_and_then_resumes_as_advised(stopped, how):
    old, move, run = stopped
    status, state, errors = run(copy := move("cp", *how.split()))
    assert status and state == "102" and f"--moved-from {old}" in errors, errors
    assert run(copy, "--moved-from", old)[:2] == (0, "104")
    assert run(old)[:2] == (0, "104")


def test_a_copy_that_has_started_afresh_is_a_folder_like_any_other(stopped):
    _, move, run = stopped
    assert run(copy := move("cp", "-a"), "--fresh")[:2] == (0, "106")
    assert run(copy)[:2] == (0, "110")


def test_runs_line_by_line_resume_after_a_rename(stopped):
    _, move, run = stopped
    assert run(new := move("mv"), runner=SEQUENTIAL, stop="2")[:2] == (1, "103")
    assert run(new, runner=SEQUENTIAL)[:2] == (0, "104")
