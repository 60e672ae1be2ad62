"""Steps that write over each other's files retire in runs, and are held to what they found."""

import os

import pytest

from tessel.protocol.script import Repeats, Report
from tests.support.scripts import ORACLE, assert_same, write_files

COUNTING_MASTER = """
    import sys
    from pathlib import Path

    if "tessel.master" in sys.orig_argv:
        from tessel.core.reports import PlainReports

        def describe(self, rows, texts, original=PlainReports.describe):
            reports = original(self, rows, texts)
            with open(Path(__file__).with_name("runs"), "a") as runs:
                runs.writelines(f"{len(each.tickets)}\\n" for each in reports if each.repeats)
            return reports

        PlainReports.describe = describe
"""

# The first call waits for all the steps, so that their reports come together.
SCRIPT = """
    import os, sys, time
    from pathlib import Path
    from tessel import ReadFile, ReadWriteFile, WriteFile, sync, task, untracked

    board, case, STEPS = untracked(sys.argv[1]), sys.argv[2], 60

    @task
    def hold_up(is_stopped):
        while board != os.devnull and len(set(Path(board).read_text().split())) < STEPS:
            time.sleep(0.05)

    @task
    def step(number, history: WriteFile, restart: WriteFile):
        with open(board, "a") as calls:
            print(number, file=calls)
        Path(history).write_text(f"{number:4}")
        Path(restart).write_text(f"{number:8}")
        if number == 30 and case == "raises":
            raise ValueError(number)

    @task
    def protect(path: ReadWriteFile):
        os.system("chm" + f"od 640 {path}")  # The script cannot foresee this.

    @task
    def look(history: ReadFile, restart: ReadFile):
        return [(Path(each).read_text(), oct(os.stat(each).st_mode)) for each in (history, restart)]

    hold_up(is_stopped := os.path.exists(untracked(board + '.stop')))
    found = []
    for number in range(STEPS):
        paths = f"history-{number // 20 * (case == 'own paths')}", "restart"
        step(number, *paths)
        found.append(look(*paths))
        if number == 30 and case.startswith("protects"):
            protect(paths[case.endswith("restart")])
    if os.path.exists(untracked(board + ".resumed")):  # The steps are skipped, and sign nothing.
        Path(board).write_text(" ".join(map(str, range(STEPS))))
    found = sync(found)
    if is_stopped:
        raise KeyboardInterrupt
    print(found)
"""


def prepare(folder, case):
    """Return the options of a run."""
    write_files(folder, {"site/sitecustomize.py": COUNTING_MASTER, "board": ""})
    for name in "plain", "real":
        write_files(folder / name, {"script.py": SCRIPT})
    path = os.pathsep.join(filter(None, [str(folder / "site"), os.environ.get("PYTHONPATH")]))
    return {"args": [folder / "board", case], "env": {"PYTHONPATH": path}}


@pytest.mark.parametrize(
    "case", ["plain", "own paths", "protects a history", "protects the restart", "raises"]
)
def test_steps_that_retire_in_a_run_leave_what_they_would_line_by_line(cluster, tmp_path, case):
    actual = cluster.runner.run(tmp_path / "real", **prepare(tmp_path, case))
    assert_same(ORACLE.run(tmp_path / "plain", args=[os.devnull, case]), actual)
    assert (tmp_path / "site/runs").read_text()


@pytest.mark.parametrize("case", ["plain", "protects a history"])
def test_skipped_steps_retire_in_runs_too(cluster, tmp_path, case):
    options = prepare(tmp_path, case)
    (tmp_path / "board.stop").touch()
    assert "KeyboardInterrupt" in cluster.runner.run(tmp_path / "real", **options).stderr
    (tmp_path / "board.stop").rename(tmp_path / "board.resumed")
    write_files(tmp_path, {"site/runs": "", "board": ""})
    actual = cluster.runner.run(tmp_path / "real", **options)
    expected = ORACLE.run(tmp_path / "plain", args=[os.devnull, case])
    assert (actual.status, actual.stdout) == (0, expected.stdout), str(actual)
    assert (tmp_path / "site/runs").read_text()


def test_a_run_unfolds_into_each_tasks_own_report():
    def report(ticket, floor, inputs):
        return Report(ticket, 1, 2, False, b"alike", "", 5, floor, inputs)

    run = report(10, 3, (7,))
    run.repeats = Repeats([10, 14, 18], [3, 3, 9], [7, -1, 11, 15], [1, 0, 3])
    assert run.unfolded() == [report(10, 3, (7,)), report(14, 3, ()), report(18, 9, (-1, 11, 15))]
