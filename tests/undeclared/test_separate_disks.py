"""The script's folder is on a file system that the nodes do not have."""

import subprocess
from dataclasses import replace
from pathlib import Path

import pytest

from tests.support.cases import read_table
from tests.support.scripts import ORACLE, SCRIPT, assert_same, write_files

UNSHARE = ("unshare", "--mount", "--map-root-user")
# The script's folder is the real one, but at a path where the nodes have an empty one, or nothing.
MOVE = 'mount --bind .. "$0" && cd "$0/work" && exec "$@"'
CASES = [
    case
    for table in sorted(Path(__file__).with_name("cases").glob("*.txt"))
    for case in read_table(table)
    if not case.is_refused and "untracked" not in case.files[SCRIPT]
]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
@pytest.mark.usefixtures("one_go")
def test_script_matches_the_oracle(case, cluster, tmp_path):
    check_apart(case.files, cluster, tmp_path, has_empty_folder=len(case.name) % 2)


def check_apart(files, cluster, tmp_path, has_empty_folder):
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        pytest.skip("this user cannot make a mount namespace")
    folders = tmp_path / "oracle/work", tmp_path / "real/work"
    for folder in folders:
        write_files(folder, files)
    (place := tmp_path / "elsewhere").mkdir()
    if has_empty_folder:
        (place / "work").mkdir()
    runner = replace(
        cluster.runner, words=(*UNSHARE, "sh", "-c", MOVE, place, *cluster.runner.words)
    )
    assert_same(ORACLE.run(folders[0]), runner.run(folders[1], SCRIPT))
    assert not [path for path in place.rglob("*") if path.name != "work"]
