"""A run never builds unasked on files that no line-by-line run could have left."""

import re
import shlex
import subprocess

import pytest

from tessel.undo.jobs import Index
from tests.support.scripts import SCRIPT, write_files
from tests.support.stores import await_seals, stores_of

#: With `../stop`, it is killed while `slow` runs.
HEAD = """
import os, subprocess, sys, time, tessel
from pathlib import Path
STOP = tessel.untracked(os.path.abspath("../stop"))

@tessel.task
def step(path: tessel.ReadWriteFile):
    Path(path).write_text(Path(path).read_text() + "+")

@tessel.task
def slow(path: tessel.ReadWriteFile):
    while os.path.exists(STOP):
        time.sleep(0.01)
    with open(path, "a") as file:
        file.write("+")
"""
END = "\nif os.path.exists(STOP): os.kill(os.getpid(), 9)\n"
MARKED = 'if not os.path.exists("done"): slow("out"); Path("done").touch()'
COUNTED = """
for year in range(int(Path("year").read_text()), int(sys.argv[1])):
    slow("a")
    Path("year").write_text(str(year + 1))
"""


@pytest.fixture
def stop(cluster, tmp_path):
    def stop(script, **options):
        files = {SCRIPT: HEAD + script + END, "a": "", "b": "", "year": "0", "../stop": ""}
        write_files(work := tmp_path / "work", files)
        assert (outcome := cluster.runner.run(work, **options)).status == -9, str(outcome)
        await_seals(work)
        (tmp_path / "stop").unlink()
        return work

    return stop


@pytest.mark.parametrize(("script", "path", "text"), [(COUNTED, "a", "+++"), (MARKED, "out", "+")])
def test_other_arguments_are_asked_about(stop, cluster, script, path, text):
    refused = cluster.runner.run(work := stop(script, args=["2"]), args=["3"])
    assert refused.status == 1, str(refused)
    advice = shlex.split(re.search(r"add (--job .*)\. To go on", refused.stderr)[1])
    outcome = cluster.runner.run(work, options=advice, args=["3"])
    assert (outcome.status, (work / path).read_text()) == (0, text), str(outcome)


@pytest.mark.parametrize("how", ["-a", "-r"])
def test_a_copy_with_a_marker_ahead_of_its_task_is_asked_about(stop, cluster, tmp_path, how):
    subprocess.run(["cp", how, stop(MARKED), tmp_path / "copy"], check=True)
    outcome = cluster.runner.run(tmp_path / "copy")
    assert outcome.status == 1 and "is a copy of" in outcome.stderr, str(outcome)


def test_fresh_asks_if_one_files_updates_have_overtaken_anothers(stop, cluster):
    work = stop('slow("b"); step("a"); tessel.sync("a"); slow("a")')
    outcome = cluster.runner.run(work, options=["--fresh"])
    assert outcome.status == 1 and "an update" in outcome.stderr, str(outcome)


def test_a_kept_link_keeps_its_folder(stop, cluster, tmp_path):
    write_files(tmp_path, {"scratch/rows": "", "work/a": ""})
    (tmp_path / "work/link").symlink_to("../scratch")
    work = stop('with open("link/rows", "a") as rows: rows.write("x")')
    assert cluster.runner.run(work, options=["--keep", "link/"]).status == 0
    assert (work / "link/rows").read_text() == "xx"


@pytest.mark.parametrize(
    "append",
    [
        'with open("../scratch/rows", "a") as rows: rows.write("x")',
        'tessel.sync(tessel.task(os.system)("printf x >> ../scratch/rows"))',
    ],
)
def test_a_table_in_a_folder_that_is_named_as_the_cache_is_undone(append, stop, cluster, tmp_path):
    write_files(tmp_path, {"scratch/rows": ""})
    env = {"XDG_CACHE_HOME": str(tmp_path / "scratch")}
    work = stop(append, env=env)
    assert cluster.runner.run(work, env=env).status == 0
    assert (tmp_path / "scratch/rows").read_text() == "x"


def test_a_withdrawn_run_gives_back_a_large_output_that_it_replayed(stop, cluster):
    program = 'subprocess.run("head -c 6000000 /dev/urandom > restart", shell=True)\n'
    work = stop(program + 'Path("gain").touch()')
    restart = (work / "restart").read_bytes()
    write_files(work, {SCRIPT: HEAD + program + 'os.path.exists("gain")'})
    assert "This run is undone" in cluster.runner.run(work).stderr
    assert (work / "restart").read_bytes() == restart


def test_a_withdrawn_run_can_look_at_files_as_it_exits(stop, cluster):
    """By then its log is cut to size, and still mapped. These looks would fill pages."""
    script = """
class Late:
    def __del__(self, access=os.access, write=os.write):
        for number in range(100):
            access(f"{number:0200}", 0)
        write(1, b"looked")
late = Late()
os.path.exists("gain")
"""
    work = stop('Path("gain").touch()')
    write_files(work, {SCRIPT: HEAD + script})
    outcome = cluster.runner.run(work)
    assert (outcome.status, outcome.stdout) == (1, "looked"), str(outcome)
    assert "This run is undone" in outcome.stderr and (work / "gain").exists()


def test_a_file_of_a_version_that_is_never_on_disk_does_not_return(stop, cluster):
    script = """
@tessel.task
def save(folder: tessel.WriteDir, name):
    subprocess.run(f"rm -rf {folder}; mkdir {folder}; touch {folder}/{name}", shell=True)
save("store", "old")
"""
    work = stop(script + "tessel.barrier()")
    write_files(work, {SCRIPT: HEAD + script + 'save("store", "new")'})
    assert cluster.runner.run(work).status == 0
    assert [path.name for path in work.glob("store/*")] == ["new"]


@pytest.mark.parametrize(
    ("call", "change"),
    [('["cat", "model"], cwd="link"', "ln -sfn new link"), ('["model"]', "cp new/model first")],
)
def test_a_program_runs_again_if_it_would_start_otherwise(stop, cluster, tmp_path, call, change):
    setup = """mkdir work; cd work; mkdir old new first; ln -s old link
        for n in old new; do printf '#!/bin/sh\necho %s' $n > $n/model; chmod +x $n/model; done"""
    subprocess.run(setup, shell=True, cwd=tmp_path, check=True)
    path = 'os.environ["PATH"] = "first:old:" + os.environ["PATH"]\n'
    work = stop(path + f"print(subprocess.check_output({call}))")
    subprocess.run(change, shell=True, cwd=work, check=True)
    assert "new" in cluster.runner.run(work).stdout


def test_a_program_runs_again_if_a_compiled_modules_source_differs(stop, cluster):
    script = """
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
Path("params.py").write_text("print({})")
for turn in "123":
    subprocess.run([sys.executable, "-c", "import params", turn])
"""
    work = stop(script.format(1))
    write_files(work, {SCRIPT: HEAD + script.format(2)})
    subprocess.run("rm __pycache__/params*", shell=True, cwd=work, check=True)
    assert cluster.runner.run(work).stdout == "2\n2\n2\n"


@pytest.mark.parametrize("program", ["df", "stat -f"])
def test_a_program_that_asks_for_the_free_room_runs_again(stop, cluster, program):
    script = (
        'Path(tessel.untracked("../told")).write_bytes(subprocess.check_output("{}", shell=True))'
    )
    work = stop(script.format(f"{program} . > /dev/null; echo $$"))
    first = (work / "../told").read_text()
    assert cluster.runner.run(work).status == 0
    assert (work / "../told").read_text() != first


@pytest.mark.parametrize("is_update", [False, True])
def test_keep_asks_about_an_undeclared_output_after_a_lost_machine(stop, cluster, is_update):
    work = stop(f'tessel.sync(tessel.task(os.system)("echo whole >{">" * is_update} out"))')
    if is_update:
        (work / "../stop").touch()
        assert cluster.runner.run(work, options=["--keep"]).status == -9
    await_seals(work)
    (store,) = stores_of(work)
    index = Index.load(str(store))
    index.runs[-1].cache = "another boot"
    index.save()
    (store / f"run-{is_update:d}/seal").unlink()
    outcome = cluster.runner.run(work, options=["--keep"])
    assert "out may be incomplete" in outcome.stderr, str(outcome)
