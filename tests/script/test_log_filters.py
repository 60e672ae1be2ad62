"""A handler's filter finds the script's variables as they were at the call."""

import subprocess
import sys

import pytest

from tests.support.commands import TIMEOUT_SECONDS

SCRIPT = """
import logging, tessel
@tessel.task
def run(member):
    logging.error("m%d", member)
context = dict()
class Tag(logging.Filter):
    def filter(self, record):
        record.tag = {read}
        return True
logging.basicConfig(filename="run.log", format="%(tag)s:%(message)s")
logging.root.handlers[0].addFilter(tag := Tag())
for member in range(3):
    {write}
    run(member)
"""


@pytest.mark.parametrize(
    ("read", "write"),
    [
        ("member", "pass"),
        ("self.now", "tag.now = member"),
        ("context['now']", "context['now'] = member"),
    ],
)
def test_records_name_their_own_member(tmp_path, read, write):
    (tmp_path / "study.py").write_text(SCRIPT.format(read=read, write=write))
    command = [sys.executable, "-m", "tessel", "run", "study.py"]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=TIMEOUT_SECONDS)
    assert (tmp_path / "run.log").read_text().split() == ["0:m0", "1:m1", "2:m2"]
