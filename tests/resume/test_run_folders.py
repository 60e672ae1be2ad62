"""A resumed script makes its folders again, and must not meet the last run's."""

import re
import shutil

import pytest

from tests.files.test_second_runs import BEFORE, Study
from tests.support.commands import TESSEL, tessel, wait_until
from tests.support.scripts import Runner

MEMBERS = """
@task
def run(folder, member):
    Path(folder, "out").write_text(str(member))

for member in range(%d):
    %s
    os.mkdir("work")
    sync(%s)
    %s
"""
UNDECLARED = 'run("work", member)'
MOVE = 'shutil.move("work", f"result{member}")'
RESULTS = BEFORE | {f"result{member}/out": str(member) for member in range(3)}


@pytest.mark.parametrize(
    ("guard", "move"),
    [
        ("", MOVE),
        ("", 'Path("work").rename(f"result{member}")'),
        ("", 'os.system(f"mv work result{member}")'),
        ('if os.path.exists(f"result{member}"): continue', MOVE),
        ('shutil.rmtree(f"result{member}", ignore_errors=True)', MOVE),
    ],
)
def test_a_folder_is_moved_to_its_name_again(guard, move, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(MEMBERS % (1, guard, UNDECLARED, move))
    study.crash(MEMBERS % (2, guard, UNDECLARED, move))
    study.run(MEMBERS % (3, guard, UNDECLARED, move))
    assert study.files() == RESULTS


def test_one_that_a_program_filled_stays_with_its_marker(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    guard = 'if os.path.exists(f"../done{member}"): continue'
    program = 'os.system(f"printf {member} | tee work/out >> ../ran")'
    move = MOVE + '; Path(f"../done{member}").touch()'
    listing = 'print(*sorted(glob.glob("result*/out")))'
    study.fail(MEMBERS % (2, guard, program, move))
    outcome = study.run(MEMBERS % (3, guard, program, move) + listing)
    assert outcome.stdout == "result0/out result1/out result2/out\n"
    assert (study.files(), (tmp_path / "ran").read_text()) == (RESULTS, "012")


def test_a_job_that_moved_and_was_then_lost_starts_from_its_first_files(tmp_path):
    cluster = tmp_path / "cluster"
    study = Study(Runner((TESSEL, "run", "--cluster", str(cluster))), tmp_path)
    lines = 'os.mkdir("new"); fill("new", "file"); deposit("balance")'
    tessel("up", "--cluster", cluster, "--nodes", 2, "--slots", 1)
    try:
        study.fail(lines)
        study.work = study.work.rename(tmp_path / "moved")
        study.fail(lines)
        tessel("down", "--cluster", cluster)
        shutil.rmtree(cluster / "data/head0")
        tessel("up", "--cluster", cluster)
        job = re.search(r"discard --any-user (\w+)", study.run(lines, status=1).stderr)[1]
        wait_until(lambda: job in tessel("jobs", "--cluster", cluster), "the head's sweep")
        tessel("discard", "--cluster", cluster, "--any-user", job)
        study.run(lines)
    finally:
        tessel("down", "--cluster", cluster)
    assert study.files() == BEFORE | {"balance": "0+", "new/file": "file"}


CUT_OFF = """
from tessel.paths.updates import Update

def apply(self, save, apply=Update.apply):
    base = apply(self, save)
    if os.path.exists("m/history"):
        os.kill(os.getpid(), 9)
    return base

@task
def clear(folder: ReadWriteDir):
    os.remove(f"{folder}/history")

if is_first := not os.path.exists(untracked("../began")):
    Path("../began").touch()
    Update.apply = apply
model("m")
if is_first:
    barrier()
clear("m")
"""


def test_files_of_a_folder_that_was_being_published_do_not_come_back(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.run(CUT_OFF, status=-9)
    study.run(CUT_OFF)
    assert study.files() == BEFORE | {"m/restart": "0+"}
