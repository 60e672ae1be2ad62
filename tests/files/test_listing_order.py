"""A task lists a declared folder's files in the order of the script's disk."""

from tests.support.folders import shared_folder
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import os, subprocess, tessel

def names(folder):
    return list(os.walk(folder)), subprocess.check_output(["find", folder])

@tessel.task
def read(folder: tessel.ReadDir):
    return names(folder)

@tessel.task
def update(folder: tessel.ReadWriteDir):
    print("more", file=open(f"{folder}/a", "a"))
    return names(folder)

for folder in "days", "days/10", "days/1", "days/1-2", "days/1/2":
    os.mkdir(folder)
    for name in "qazwsxedcrfv":
        open(f"{folder}/{name}", "w").close()
calls = (read, "days"), (read, "days/1"), (update, "days")
wanted = [names(folder) for _, folder in calls]
assert tessel.sync([function(folder) for function, folder in calls]) == wanted

def fill(folder: tessel.WriteDir):
    os.mkdir(folder)
    for name in "qazwsxedcrfv":
        open(f"{folder}/{name}", "w").close()

@tessel.task
def are_paired(one: tessel.ReadDir, other: tessel.ReadDir):
    return os.listdir(one) == os.listdir(other)

fill("observed")
tessel.task(fill)("simulated")
assert are_paired("observed", "simulated")
"""


def test_a_folder_on_another_file_system_than_the_nodes(cluster):
    with shared_folder() as folder:
        write_files(folder, {SCRIPT: SOURCE})
        outcome = cluster.runner.run(folder)
    assert outcome.status == 0, str(outcome)
