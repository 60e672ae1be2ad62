"""Tasks whose programs write a name that is taken already."""

from tests.support.scripts import SCRIPT, write_files

PRELUDE = """
import os, subprocess, time
import tessel
from tessel import WriteFile, task
"""


def test_writers_of_one_name_run_at_once(cluster, tmp_path):
    lines = """
@task
def heat(out: WriteFile):
    while not os.path.exists("marks/rain"):
        time.sleep(0.01)
    subprocess.run(["cp", "heat", out], check=True)

@task
def rain(out: WriteFile):
    subprocess.run(["cp", "rain", out], check=True)
    open("marks/rain", "w").close()

os.mkdir(tessel.untracked("marks"))
heat("out")
rain("out")
print(open("out").read())
"""
    write_files(tmp_path, {SCRIPT: PRELUDE + lines, "heat": "hot", "rain": "wet"})
    assert (outcome := cluster.runner.run(tmp_path)).stdout == "wet\n", str(outcome)


def test_a_program_may_keep_an_older_file_of_any_size(cluster, tmp_path):
    lines = """
from tessel.script.retirement import gifts
gifts._MAX_GIVEN_BYTES = 4

@task
def run(out: WriteFile):
    subprocess.run(["perl", "model.pl", out], check=True)

run("out")
print(open("out").read())
"""
    model = 'exit if -e $ARGV[0]; open F, ">", $ARGV[0]; print F "new"'
    write_files(tmp_path, {SCRIPT: PRELUDE + lines, "model.pl": model, "out": "last year's"})
    assert (outcome := cluster.runner.run(tmp_path)).stdout == "last year's\n", str(outcome)
