import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from tests.support.cases import with_imports
from tests.support.clusters import running_cluster
from tests.support.scripts import ORACLE, SCRIPT, write_files

_STEPS = Path(__file__).with_name("steps.py").read_text()


class Study:
    """A script whose task stalls until the test has done something to it."""

    def __init__(self, top):
        self.folder, self._marks = top / "work", top / "marks"
        self._marks.mkdir()

    def write(self, files, **how):
        """Return the oracle's outcome."""
        files = {SCRIPT: files} if isinstance(files, str) else files
        source = "from steps import number_in, stall, write, years\n" + with_imports(files[SCRIPT])
        files = files | {SCRIPT: source, "steps.py": _STEPS}
        write_files(self.folder, files)
        expected = ORACLE.run(self.folder, **how)
        shutil.rmtree(self.folder)
        write_files(self.folder, files)
        return expected

    def start(self, runner, env=None):
        return runner.start(self.folder, env={"MARKS": str(self._marks), **(env or {})})

    def await_stall(self, running, name="first"):
        """Return the worker's process id."""
        running.wait_for((self._marks / name).is_symlink, "the stall")
        return int(os.readlink(self._marks / name))

    def kill_worker(self, running, name="first"):
        os.kill(self.await_stall(running, name), signal.SIGKILL)

    def let_go(self, name="first"):
        (self._marks / name).unlink()


def starts(outcome):
    return [int(year) for year in re.findall(r"starts at (\d+)", outcome.stderr)]


@pytest.fixture
def study(tmp_path):
    return Study(tmp_path)


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    """Tests may kill its workers."""
    with running_cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running
