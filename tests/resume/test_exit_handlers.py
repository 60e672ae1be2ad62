"""Handlers that end a script, or that run once Ctrl-C has ended its job."""

import re
from pathlib import Path

import pytest

from tests.support.scripts import SCRIPT, write_files
from tests.undo.harness import MARKER

SAVES = """
    import atexit, json, signal, sys, tessel
    signal.signal(signal.SIGINT, signal.default_int_handler)

    @atexit.register
    def save():
        with open("note", "w") as file:
            file.write("ended")
        with open(sys.argv[1], "w") as file:
            json.dump(state, file)

    state = tessel.task(lambda value: value + 1)(json.load(open("state")))
    if sys.stdin.read():
        signal.raise_signal(signal.SIGINT)
"""
REPORTS = """
    import atexit, signal, sys, tessel
    signal.signal(signal.SIGINT, signal.default_int_handler)

    @atexit.register
    def save():
        with open("report", "w") as file:
            file.write("first ")
            try:
                file.write(str(float(result)))
            except {caught}:
                file.write("missing")

    result = tessel.task(lambda: 1)()
    signal.raise_signal(signal.SIGINT)
"""
QUITS = """
    import logging, sys, tessel

    class Quit(logging.Handler):
        def emit(self, record):
            sys.exit(4)

    logging.getLogger().addHandler(Quit())
    tessel.sync(tessel.task(lambda: logging.critical("unstable"))())
    print("went on")
"""


@pytest.mark.parametrize("name", ["state", "new"])
def test_a_handler_that_needs_an_unsynced_result_empties_no_file(name, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SAVES, "state": "100"})
    stopped = cluster.runner.run(tmp_path, args=[name], stdin="stop")
    texts = {name: stopped.files[name][1] for name in stopped.files.keys() - {SCRIPT}}
    texts = {name: text for name, text in texts.items() if not name.startswith(MARKER)}
    assert (stopped.status, texts) == (130, {"state": b"100", "note": b"ended"}), str(stopped)
    resumed = cluster.runner.run(tmp_path, args=[name], stdin="")
    assert (resumed.status, resumed.files[name][1]) == (0, b"101"), str(resumed)


@pytest.mark.parametrize(
    ("caught", "before", "after"),
    [
        ("Exception", {}, "first missing"),
        ("Exception", {"report": "old"}, "first missing"),
        ("OSError", {}, None),
        ("OSError", {"report": "old"}, "old"),
    ],
)
def test_only_a_handler_that_fails_is_taken_back(caught, before, after, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: REPORTS.format(caught=caught), **before})
    stopped = cluster.runner.run(tmp_path)
    text = (tmp_path / "report").read_text() if "report" in stopped.files else None
    assert (stopped.status, text) == (130, after), str(stopped)
    saved = [
        Path(path).read_text() for path in re.findall(r"report is now in (.*)", stopped.stderr)
    ]
    assert saved == ["first "] * (caught == "OSError")


def test_a_log_handler_ends_the_script_with_its_status(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: QUITS})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (4, ""), str(outcome)
