"""A run folder is resumed whatever the script has made in it, and whatever is protected."""

import os
from dataclasses import replace

import pytest

from tests.files.test_protection import ORDINARY
from tests.files.test_second_runs import BEFORE, Study
from tests.support.scripts import read_files

LOOP = """
@task
def protect(folder: ReadWriteDir, name, mode):
    Path(folder, name).mkdir(exist_ok=True)
    Path(folder, name, "out").touch()
    Path(folder, name).chmod(mode)

{}
for year in range(int(open(untracked("../years")).read())):
    {}
"""
STEP = 'model("m", f"history{year}")'
SCRIPTS = {
    "link": ('os.symlink("../balance", "m/forcing")', STEP),
    "subfolder": ('os.mkdir("m/out"); shutil.copy("balance", "m/out")', STEP),
    "protected": ("", f'protect("m", ".", 0o755); {STEP}; protect("m", ".", 0o555)'),
    "protected-output": ("", f'{STEP}; protect("m", f"{{year}}", 0o555)'),
    "protected-archive": (
        'os.mkdir("all")',
        STEP + '; shutil.copytree("m", f"all/{year}"); os.chmod(f"all/{year}", 0o555)',
    ),
}


@pytest.fixture
def runner(cluster):
    return replace(cluster.runner, words=(*ORDINARY, *cluster.runner.words))


@pytest.mark.parametrize("home", ["home", "another"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_the_files_are_those_of_an_unbroken_run(name, home, runner, tmp_path):
    study, unbroken = Study(runner, tmp_path), Study(runner, tmp_path / "unbroken")
    lines = LOOP.format(*SCRIPTS[name])
    for years in "21":
        (tmp_path / "years").write_text(years)
        study.fail(lines)
        study.home = tmp_path / home
    for each, options in (study, ()), (unbroken, ("--sequential",)):
        (each.work / "../years").write_text("3")
        each.run(lines, *options)
    assert read_files(study.work) == read_files(unbroken.work)


@pytest.mark.parametrize("how", ['shutil.rmtree("new")', 'os.rename("new", "m/new")'])
def test_a_folder_that_the_resumed_script_takes_away_stays_away(how, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(lines := 'fill("new", "a"); barrier()\n')
    study.run(lines + how)
    assert not (study.work / "new").exists()
    assert study.files() == BEFORE | ({"m/new/a": "a"} if "rename" in how else {})


def test_a_folder_with_a_pipe_is_renamed_and_resumed(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    (run := study.work / "run").mkdir()
    (run / "input").write_text("first")
    os.mkfifo(run / "pipe")
    study.fail(lines := 'fill("new", "a"); os.rename("run", "old")\n')
    study.run(lines)
    assert (study.work / "old/pipe").is_fifo() and not run.exists()
    assert (study.work / "old/input").read_text() == "first"
