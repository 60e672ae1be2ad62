"""Python announces a temporary file as an open of its folder for writing."""

import os

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
@task
def write(out: WriteFile): Path(out).write_text("x")
write("a")
with tempfile.TemporaryFile(dir="../busy"), tempfile.NamedTemporaryFile(dir="../busy"):
    print("made")
"""


def test_the_folder_is_not_copied_as_an_original(cluster, tmp_path):
    write_files(tmp_path / "work", {SCRIPT: with_imports(SOURCE), "../busy/old": ""})
    os.mkfifo(tmp_path / "busy/pipe")  # A copy would fail on it.
    outcome = cluster.runner.run(tmp_path / "work")
    assert (outcome.status, outcome.stdout) == (0, "made\n"), outcome
