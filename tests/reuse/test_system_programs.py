"""A program of the system's, which only a shell script names, is upgraded between two runs."""

import subprocess

import pytest

from tests.support.commands import TESSEL, Command
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import subprocess, tessel
    print(tessel.sync(tessel.task(subprocess.getoutput)("sh process.sh")))
"""
RUNS = f"""set -e
for build in echo echo expr; do
    mount --bind "$(type -P $build)" /usr/bin/factor
    "$0" run --reuse {SCRIPT}
done
"""


def test_only_then_does_its_task_run_again(tmp_path):
    if subprocess.call(["unshare", "-m", "test", "-f", "/usr/bin/factor"]):
        pytest.skip("needs a mount namespace")
    files = {SCRIPT: SOURCE, "process.sh": 'echo "$(factor 1 + 2),$(date +%N)"'}
    write_files(work := tmp_path / "work", files)
    words = ["unshare", "-m", "bash", "-c", RUNS, TESSEL]
    with Command(words, folder=work, env={"TESSEL_HOME": str(tmp_path / "home")}) as runs:
        assert runs.wait() == 0, str(runs)
        first, again, upgraded = runs.stdout.splitlines()
    assert first == again and first.startswith("1 + 2,") and upgraded.startswith("3,")
