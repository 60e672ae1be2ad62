"""A log handler finds the context variables that a record's call had."""

from tests.support.scripts import EMBEDDED, SCRIPT, write_files


def test_filters_and_formats_find_context_variables_as_they_were(tmp_path):
    source = """
import contextvars, logging, os, time, tessel
current = contextvars.ContextVar("member", default=None)
@tessel.task
def run(member, flag):
    while not os.path.exists(flag):
        time.sleep(0.01)
    logging.error("m%d", member)
def add_member(record):
    record.member = current.get()
    return True
logging.basicConfig(filename="run.log", format="%(member)s:%(message)s")
logging.root.handlers[0].addFilter(add_member)
flag = tessel.untracked(os.path.abspath("flag"))
for member in range(3):
    token = current.set(member)
    run(member, flag)
    logging.error("script")
    current.reset(token)
run(3, flag)
open(flag, "w").close()
"""
    write_files(tmp_path, {SCRIPT: source})
    assert EMBEDDED.run(tmp_path).status == 0
    expected = "0:m0 0:script 1:m1 1:script 2:m2 2:script None:m3"
    assert (tmp_path / "run.log").read_text().split() == expected.split()
