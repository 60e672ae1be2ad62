"""Ctrl-C while Tessel waits in a place where Python discards exceptions."""

import pytest

from tests.support.scripts import write_files

SCRIPT = """
import contextlib, io, os, signal, sys, time, tessel

@tessel.task
def grow(items: tessel.ReadWrite[list]):
    items.append(1)

def press_inside(frame, event, _):
    if event == "call" and frame.f_code.co_qualname == "{place}":
        sys.setprofile(None)
        signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
items = []
tessel.sync(grow([]))
try:
    sys.setprofile(press_inside)
    {line}
    time.sleep(60)
except KeyboardInterrupt:
    print("interrupted", items)
"""
LINES = {
    "Session._before_fork": "grow(items); os.fork() or os.kill(os.getpid(), 9)",
    "Redirect.__del__": "with contextlib.redirect_stdout(io.StringIO()): grow(items)",
}


@pytest.mark.parametrize("place", LINES)
def test_ctrl_c_is_not_lost(place, cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT.format(place=place, line=LINES[place])})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "interrupted [1]\n"), outcome
    assert "Exception ignored" not in outcome.stderr
