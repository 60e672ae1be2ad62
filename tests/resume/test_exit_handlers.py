"""Handlers that end a script, or that run once Ctrl-C has ended its job."""

import pytest

from tests.support.scripts import SCRIPT, write_files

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
    assert (stopped.status, texts) == (130, {"state": b"100", "note": b"ended"}), str(stopped)
    resumed = cluster.runner.run(tmp_path, args=[name], stdin="")
    assert (resumed.status, resumed.files[name][1]) == (0, b"101"), str(resumed)


@pytest.mark.parametrize(
    ("caught", "before", "after", "saved"),
    [
        ("Exception", {}, "first missing", []),
        ("Exception", {"report": "old"}, "first missing", []),
        ("OSError", {}, "first ", []),
        ("OSError", {"report": "old"}, "old", ["first "]),
    ],
)
def test_nothing_that_a_handler_writes_is_lost(caught, before, after, saved, cluster, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: REPORTS.format(caught=caught), **before})
    stopped = cluster.runner.run(work, env={"TESSEL_HOME": f"{tmp_path}/home"})
    assert (stopped.status, (work / "report").read_text()) == (130, after), str(stopped)
    assert [file.read_text() for file in tmp_path.glob("home/rolled-back/**/report")] == saved


def test_a_log_handler_ends_the_script_with_its_status(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: QUITS})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (4, ""), str(outcome)
