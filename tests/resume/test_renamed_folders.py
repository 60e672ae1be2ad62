"""A job follows its folder, and a new folder in its place does not take it."""

import shutil
import subprocess

import pytest

from tessel.protocol.job_names import Folder, Known, Wanted, choose
from tessel.system.errors import ClusterError
from tessel.system.renames import identity_of
from tests.support.releases import CURRENT, REDO, Installation, build_release
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

COUNTER = """
    import sys, tessel

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")

    step("state")
    tessel.barrier()
    assert not sys.stdin.read()
"""


@pytest.fixture(params=["cluster", "embedded"])
def run(request, cluster, tmp_path):
    runner = cluster.runner if request.param == "cluster" else EMBEDDED

    def run(folder, *options, stdin=""):
        outcome = runner.run(tmp_path / folder, options=options, stdin=stdin)
        assert outcome.status == bool(stdin), str(outcome)
        return outcome.files["state"][1]

    write_files(tmp_path / "study", {SCRIPT: COUNTER, "state": "0"})
    run("study", stdin="stop")
    return run


def test_a_folder_is_put_aside_with_its_script(run, tmp_path):
    if not identity_of(str(tmp_path)):
        pytest.skip("this file system keeps no times of birth")
    (tmp_path / "study").rename(tmp_path / "old")
    write_files(tmp_path / "study", {SCRIPT: COUNTER, "state": "5"})
    assert (run("study"), run("old")) == (b"5+", b"0+")


def test_a_copy_in_place_of_a_folder_that_is_put_aside_gets_no_new_job(tmp_path):
    if not identity_of(str(tmp_path)):
        pytest.skip("this file system keeps no times of birth")
    write_files(study := tmp_path / "study", {SCRIPT: COUNTER, "state": "0"})
    EMBEDDED.run(study, stdin="stop")
    subprocess.run("mv study old && cp -r old study", shell=True, cwd=tmp_path, check=True)
    refusal = EMBEDDED.run(study, stdin="")
    assert refusal.status and "--moved-from ." in refusal.stderr, str(refusal)
    outcome = EMBEDDED.run(study, options=["--moved-from", "."], stdin="")
    assert (outcome.status, outcome.files["state"][1]) == (0, b"0+"), str(outcome)


def test_a_whole_copy_leaves_the_job_to_the_folder_that_is_put_aside(tmp_path):
    if not identity_of(str(tmp_path)):
        pytest.skip("this file system keeps no times of birth")
    write_files(study := tmp_path / "study", {SCRIPT: COUNTER, "state": "0"})
    EMBEDDED.run(study, stdin="stop")
    subprocess.run("mv study old && cp -a old study", shell=True, cwd=tmp_path, check=True)
    EMBEDDED.run(study, stdin="")
    outcome = EMBEDDED.run(tmp_path / "old", stdin="")
    assert (outcome.status, outcome.files["state"][1]) == (0, b"0+"), str(outcome)


def test_a_folder_is_copied_with_its_script(run, tmp_path):
    shutil.copytree(tmp_path / "study", tmp_path / "copy")
    assert run("copy", "--moved-from", "../study") == b"0+"


def test_a_job_of_the_first_release_is_known_by_the_file_that_it_updated(tmp_path):
    write_files(tmp_path / "study", {"code/run.py": COUNTER, "state": "0"})
    installation = Installation(tmp_path / "environment")
    for source, stdin in (build_release("0.1.0", tmp_path), "stop"), (CURRENT, ""):
        installation.install(source)
        outcome = installation.runner.run(tmp_path / "study", "code/run.py", stdin=stdin, env=REDO)
        assert (outcome.status, outcome.files["state"][1]) == (bool(stdin), b"0+"), str(outcome)


def test_a_job_of_the_last_release_on_another_cluster_is_not_run_over(cluster, tmp_path):
    write_files(work := tmp_path / "study", {SCRIPT: COUNTER, "state": "0"})
    installation, home = Installation(tmp_path / "environment"), {"TESSEL_HOME": f"{tmp_path}/home"}
    installation.install(build_release("0.2.0", tmp_path))
    installation.runner.run(work, stdin="stop", env=home)
    refused = cluster.runner.run(work, env=home)
    assert ("twice" in refused.stderr, refused.files["state"][1]) == (True, b"0+"), str(refused)
    assert cluster.runner.run(work, env=home, options=["--fresh"]).files["state"][1] == b"0++"


def test_a_result_of_the_first_release_that_shares_with_its_argument_is_refused(tmp_path):
    script = """
        import sys, tessel
        members = [{"skill": 1}]
        tessel.sync(tessel.task(lambda members: members[0])(members))["chosen"] = True
        assert not sys.stdin.read()
    """
    write_files(tmp_path / "study", {SCRIPT: script})
    installation = Installation(tmp_path / "environment")
    for source, stdin in (build_release("0.1.0", tmp_path), "stop"), (CURRENT, ""):
        installation.install(source)
        outcome = installation.runner.run(tmp_path / "study", stdin=stdin)
    assert (outcome.status, "earlier release" in outcome.stderr) == (1, True), str(outcome)


def test_a_run_that_took_up_a_kept_job_is_known_by_its_own_command(cluster, tmp_path):
    write_files(work := tmp_path / "study", {SCRIPT: COUNTER, "state": "0"})
    EMBEDDED.run(work, options=["--reuse"], args=["a"])
    EMBEDDED.run(work, options=["--reuse"], args=["b"], stdin="stop")
    outcome = cluster.runner.run(work, args=["b"])
    assert (outcome.status, outcome.files["state"][1]) == (0, b"0++"), str(outcome)


def test_a_file_that_the_script_rewrote_goes_back_in_a_copy(cluster, tmp_path):
    lines = 'text = open("state").read()\n    print(text + "+", end="", file=open("state", "w"))'
    write_files(tmp_path / "a", {SCRIPT: COUNTER.replace('step("state")', lines), "state": "0"})
    cluster.runner.run(tmp_path / "a", stdin="stop")
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    outcome = cluster.runner.run(tmp_path / "b", options=["--moved-from", "../a"])
    assert (outcome.status, outcome.files["state"][1]) == (0, b"0+"), str(outcome)


@pytest.mark.parametrize("mode", ["ReadWriteDir", "ReadWriteFile"])
def test_a_run_folder_or_a_groups_file_is_updated_once_in_a_copy(mode, cluster, tmp_path):
    script = COUNTER.replace("ReadWriteFile", mode).replace("open(path", 'open("run/state"')
    script = script.replace('"state")', '"run")' if "Dir" in mode else '"run/state")')
    write_files(tmp_path / "a", {SCRIPT: script, "run/state": "0"})
    (tmp_path / "a/run/state").chmod(0o660)
    cluster.runner.run(tmp_path / "a", stdin="stop")
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    cluster.runner.run(tmp_path / "b", options=["--moved-from", "../a"], stdin="stop")
    outcome = cluster.runner.run(tmp_path / "b")
    assert (outcome.files["run/state"][1], outcome.report["executed"]) == (b"0+", 0), str(outcome)


def test_a_job_is_not_brought_to_a_folder_that_has_its_own():
    jobs = [Known(name, "s", Folder(name.encode()), False, 0.0) for name in ("/old", "/new")]
    with pytest.raises(ClusterError, match="in this folder too"):
        choose(Wanted("s", Folder(b"/new"), moved_from=b"/old"), jobs, print)


def test_a_job_to_be_moved_comes_before_a_kept_one():
    wanted = Wanted("s b", Folder(b"/new"), moved_from=b"/old", reuse=True, script="s")
    jobs = [Known(title, title, Folder(b"/old"), title == "s a", 0.0) for title in ("s a", "s b")]
    assert choose(wanted, jobs, print) == "s b"


def test_a_name_that_the_old_folders_job_has_not_got_is_refused():
    wanted = Wanted("typo", Folder(b"/new"), is_named=True, moved_from=b"/old")
    with pytest.raises(ClusterError, match="no unfinished job"):
        choose(wanted, [Known("spin", "spin", Folder(b"/old"), False, 0.0)], print)
