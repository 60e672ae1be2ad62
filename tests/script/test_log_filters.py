"""A handler's filter finds the script's variables as they were at the call."""

import subprocess
import sys

import pytest

from tests.support.commands import TIMEOUT_SECONDS

SCRIPT = """
import logging, os, tessel
import config
from config import shared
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


def run(source, folder):
    (folder / "study.py").write_text(source)
    (folder / "config.py").write_text("now = None\nshared = {}\n")
    command = [sys.executable, "-m", "tessel", "run", "study.py"]
    subprocess.run(command, cwd=folder, check=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("read", "write"),
    [
        ("member", "pass"),
        ("self.now", "tag.now = member"),
        ("context['now']", "context['now'] = member"),
        ("config.now", "config.now = member"),
        ("config.shared['now']", "config.shared.update(now=member)"),
        ("self.now", "config.tag = tag; config.tag.now = member"),
        ("self.context['now']", "tag.context = context; context['now'] = member"),
        ("self.kept['now']", "vars(tag).setdefault('kept', dict()); tag.kept['now'] = member"),
        ("shared['now']", "shared['now'] = member"),
        ("os.environ.get('NOW')", "os.environ['NOW'] = str(member)"),
    ],
)
def test_records_name_their_own_member(tmp_path, read, write):
    run(SCRIPT.format(read=read, write=write), tmp_path)
    assert (tmp_path / "run.log").read_text().split() == ["0:m0", "1:m1", "2:m2"]


def test_a_local_of_the_same_name_and_a_setting_make_no_call_wait(tmp_path):
    source = """
import logging, os, time, tessel
began = time.time()
logging.Formatter.converter = time.gmtime
os.environ["SITE"] = "here"
def main(state):
    os.environ["QUEUE"] = "long"
    state.time = 0
main(logging.Filter())
class Format(logging.Formatter):
    def format(self, record):
        record.site = os.environ["SITE"], time.time()
        return f"{record.created - began} {logging.getLevelName(record.levelno)}"
handler = logging.StreamHandler()
handler.setFormatter(Format())
logging.basicConfig(handlers=[handler])
@tessel.task
def await_script(flag):
    began = time.time()
    while not os.path.exists(flag):
        time.sleep(0.01)
    return began
await_script(flag := tessel.untracked(os.path.abspath("flag")))
open(flag, "w").close()
"""
    run(source, tmp_path)
