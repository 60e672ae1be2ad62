"""A handler's filter finds the script's variables as they were at the call."""

import subprocess
import sys

import pytest

from tests.support.commands import TIMEOUT_SECONDS

SCRIPT = """
import logging, os, threading, time, tessel
import config
from config import shared
@tessel.task
def run(member):
    while not os.path.exists(flag):  # So each record comes after the script's last change.
        time.sleep(0.01)
    logging.error("m%d", member)
context, own, flag = dict(), threading.local(), tessel.untracked(os.path.abspath("flag"))
def helper():
    return member
class Tag(logging.Filter):
    def filter(self, record):
        record.tag = {read}
        return True
logging.basicConfig(filename="run.log", format="%(tag)s:%(message)s")
logging.root.handlers[0].addFilter(tag := Tag())
for member in range(3):
    {write}
    run(member)
open(flag, "w").close()
"""


def run(source, folder):
    (folder / "study.py").write_text(source)
    (folder / "config.py").write_text("now = None\nshared = {}\n")
    command = [sys.executable, "-m", "tessel", "run", "study.py"]
    done = subprocess.run(
        command, cwd=folder, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert done.returncode == 0, done.stderr
    return done.stderr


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
        ("own.now", "own.now = member"),
        ("helper()", "pass"),
        ("Tag.now", "setattr(Tag, 'now', member)"),
        ("os.getenv('NOW')", "os.environ['NOW'] = str(member)"),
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


def test_a_filter_keeps_what_it_counts(tmp_path):
    source = """
import logging, time, tessel
seen, total = set(), 0
class Once(logging.Filter):
    dropped = 0
    def filter(self, record):
        global total
        total += 1
        record.tag = f"{phase}{total}"
        is_new = record.msg not in seen
        seen.add(record.msg)
        self.dropped += not is_new
        return is_new
logging.basicConfig(filename="run.log", format="%(tag)s:%(message)s")
logging.root.handlers[0].addFilter(once := Once())
@tessel.task
def run(text):
    time.sleep(0.05)
    logging.error(text)
for phase in "ab":
    for text in "x", "x", phase:
        run(text)
    logging.error("script " + phase)
tessel.barrier()
logging.error(f"{once.dropped} {total} {len(seen)}")
"""
    run(source, tmp_path)
    lines = ["a1:x", "a3:a", "a4:script a", "b7:b", "b8:script b", "b9:3 8 5"]
    assert (tmp_path / "run.log").read_text().splitlines() == lines


def test_a_warning_is_logged_to_standard_error_once(tmp_path):
    source = """
import logging, warnings, tessel
logging.basicConfig(format="%(levelname)s")
logging.captureWarnings(True)
run = tessel.task(lambda member: warnings.warn("CFL number over 1"))
for member in range(4):
    run(member)
"""
    assert run(source, tmp_path).count("WARNING") == 1
