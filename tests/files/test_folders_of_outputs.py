"""The script uses a folder that tasks have yet to make, or to fill."""

import sys

from tests.files.test_protection import ORDINARY
from tests.support.scripts import SCRIPT, Runner, write_files

SOURCE = """
import os
from pathlib import Path
from tessel import WriteDir, WriteFile, task

@task
def run(folder: WriteDir):
    os.makedirs(folder)

@task
def save(path: WriteFile):
    Path(path).write_text("output")
"""


def test_the_script_writes_beside_a_pending_output(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE + "run('runs/m0')\nopen('runs/README', 'w').close()"})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.files.keys() >= {"runs/m0", "runs/README"}, str(outcome)


def test_the_script_protects_a_folder_with_pending_outputs(tmp_path):
    lines = "os.mkdir('archive')\nsave('archive/m0')\nos.chmod('archive', 0o555)"
    write_files(tmp_path, {SCRIPT: SOURCE + lines})
    outcome = Runner((*ORDINARY, sys.executable)).run(tmp_path)
    assert outcome.status == 0, str(outcome)
    assert outcome.files["archive/m0"][1] == b"output"
