"""What an earlier release did not record is never taken for granted after an upgrade."""

import pytest

from tests.support.releases import CURRENT, REDO, Installation, build_release
from tests.support.scripts import SCRIPT, Runner, write_files

STOP = 'if os.path.exists("../stop"):\n    sys.exit(tessel.barrier() or 1 / 0)\n'


@pytest.fixture
def upgraded(tmp_path):
    def stop_and_upgrade(release, before, after, files, options=(), is_kept=False):
        """Stop a script on a release, between two parts. Return a runner of this one."""
        installation = Installation(tmp_path / "environment")
        (tmp_path / "release").mkdir()
        installation.install(build_release(release, tmp_path / "release"))
        main = "from tessel.cli import main; exit(main())"
        runner = Runner((str(tmp_path / "environment/bin/python"), "-c", main, "run"))
        source = "import os, sys, tessel\n" + before + STOP + after
        write_files(tmp_path / "work", files | {SCRIPT: source, "../stop": ""})
        assert "ZeroDivisionError" in runner.run(tmp_path / "work", options=options).stderr
        (tmp_path / "stop").unlink()
        if is_kept:
            assert runner.run(tmp_path / "work", options=["--reuse"]).status == 0
        installation.install(CURRENT)
        return runner

    return stop_and_upgrade


def test_reuse_sees_an_edit_to_what_an_older_task_read(upgraded, tmp_path):
    model = "@tessel.task\ndef model():\n    os.write(2, b'<ran>')\n    return open('co2').read()\n"
    runner = upgraded("0.2.0", model + "print(tessel.sync(model()))\n", "", {"co2": "280"})
    for co2, has_run in ("280", True), ("560", True), ("560", False):
        write_files(tmp_path / "work", {"co2": co2})
        outcome = runner.run(tmp_path / "work", options=["--reuse"], env=REDO)
        assert (outcome.stdout, "<ran>" in outcome.stderr) == (f"{co2}\n", has_run), str(outcome)


def test_a_result_whose_sharing_is_lost_is_never_used(upgraded, tmp_path):
    before = "@tessel.task\ndef first(rows):\n    return rows[0]\n"
    before += "rows = [{}, {}]\nrow = tessel.sync(first(rows))\n"
    outcome = upgraded("0.1.0", before, "row['a'] = 1\nprint(rows)", {}).run(tmp_path / "work")
    assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
    assert "--old-results redo" in outcome.stderr.splitlines()[-1]


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_named_job_stays_with_its_folder(is_moved, upgraded, tmp_path):
    step = "@tessel.task\ndef step(path: tessel.ReadWriteFile):\n"
    step += "    with open(path, 'a') as file:\n        file.write('+')\n"
    call, named = "step('state')\n", ["--job", "spinup"]
    runner = upgraded("0.1.0", step + call, call, {"state": "a"}, named)
    folder, other = tmp_path / "work", tmp_path / "other"
    if is_moved:
        folder = folder.rename(other)
    else:
        write_files(other, {SCRIPT: (folder / SCRIPT).read_text(), "state": "b"})
        assert runner.run(other, options=named).status == 0
        assert (other / "state").read_text() == "b++"
    outcome = runner.run(folder, options=named, env=REDO)
    assert (outcome.status, (folder / "state").read_text()) == (0, "a++"), str(outcome)


@pytest.mark.parametrize("choice", ["take", "redo"])
def test_a_kept_job_is_asked_about_too(choice, upgraded, tmp_path):
    model = "@tessel.task\ndef model():\n    os.write(2, b'<ran>')\n    return 1\n"
    runner = upgraded("0.3.2", model + "print(tessel.sync(model()))\n", "", {}, is_kept=True)
    asked = runner.run(tmp_path / "work", options=["--reuse"])
    assert (asked.status, asked.stdout, "--old-results" in asked.stderr) == (1, "", True), asked
    for options, runs in (["--old-results", choice], choice == "redo"), ([], False):
        outcome = runner.run(tmp_path / "work", options=["--reuse", *options])
        assert (outcome.stdout, "<ran>" in outcome.stderr) == ("1\n", runs), str(outcome)


def test_outcomes_that_a_release_got_wrong_are_mended(upgraded, tmp_path):
    before = """import logging
logging.basicConfig(filename="run.log", filemode="w", level=logging.INFO)
@tessel.task
def fetch(path: tessel.WriteFile):
    logging.info("fetched")
    open(path, "w").close()
    os.utime(path, (5, 5))
fetch("data")
"""
    after = "tessel.barrier()\nprint(open('run.log').read(), os.path.getmtime('data'))"
    outcome = upgraded("0.1.0", before, after, {}).run(tmp_path / "work", env=REDO)
    assert outcome.stdout == "INFO:root:fetched\n 5.0\n", str(outcome)
