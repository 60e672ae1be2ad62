"""After a move, a done task runs again if what it made names the old folder."""

import shutil

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, sys, tessel
    from pathlib import Path

    @tessel.task
    def write(namelist: tessel.WriteFile):
        Path(namelist).write_text(" " * (2**20 - 3) + os.path.abspath("co2"))

    @tessel.task
    def link(run: tessel.WriteDir):
        os.makedirs(run, exist_ok=True)
        os.symlink(os.path.abspath("co2"), f"{run}/co2")

    @tessel.task
    def model(namelist: tessel.ReadFile):
        return Path(Path(namelist).read_text().strip()).read_text()

    @tessel.task
    def follow(run: tessel.ReadDir):
        return Path(run, "co2").read_text()

    @tessel.task
    def write_undeclared():
        Path("namelist").write_text(os.path.abspath("co2"))

    settings = tessel.task(lambda: {"co2": Path("co2").resolve()})
    load = tessel.task(lambda settings: settings["co2"].read_text())
    unrelated = tessel.task(lambda: os.urandom(4).hex())

    write("declared"), link("run"), write_undeclared()
    results = [model("declared"), follow("run"), model("namelist"), load(settings()), unrelated()]
    print(*tessel.sync(results))
    tessel.barrier()
    assert not sys.stdin.read()
"""


@pytest.mark.parametrize("folder", ["old", "copy"])
def test_only_a_move_makes_such_tasks_run_again(folder, cluster, tmp_path):
    write_files(tmp_path / "old", {SCRIPT: SOURCE, "co2": "280"})
    *first, drawn = cluster.runner.run(tmp_path / "old", stdin="stop").stdout.split()
    shutil.copytree(tmp_path / "old", tmp_path / "copy", ignore=shutil.ignore_patterns("run"))
    (tmp_path / "copy/co2").write_text("560")
    options = ["--moved-from", "../old"] * (folder == "copy")
    outcome = cluster.runner.run(tmp_path / folder, options=options, stdin="")
    co2 = (tmp_path / folder / "co2").read_text()
    assert (first, outcome.stdout.split()) == (["280"] * 4, [co2] * 4 + [drawn]), str(outcome)
    assert bool(outcome.report["executed"]) == (folder == "copy")


PACKED = """
    import gzip, os, tessel

    pack = tessel.task(lambda: gzip.compress(os.fsencode(os.path.abspath("co2 ")) * 9))
    model = tessel.task(lambda packed: open(gzip.decompress(packed).split()[0]).read())
    print(tessel.sync(model(pack())))
"""


@pytest.mark.parametrize(("choice", "co2"), [("redo", "560"), ("take", "280")])
def test_a_use_of_the_old_folder_is_asked_about(choice, co2, cluster, tmp_path):
    def run(folder, *options):
        return cluster.runner.run(tmp_path / folder, f"../{SCRIPT}", options=["--reuse", *options])

    write_files(tmp_path, {SCRIPT: PACKED, "old/co2": "280", "copy/co2": "560"})
    assert run("old").stdout == "280\n"
    asked = run("copy", "--moved-from", "../old")
    assert (asked.status, asked.stdout, "--old-results" in asked.stderr) == (1, "", True), str(
        asked
    )
    for options in ["--old-results", choice], []:
        assert (outcome := run("copy", *options)).stdout == f"{co2}\n", str(outcome)
