"""The tutorial's code blocks do what its text says."""

import re
import shlex
from pathlib import Path

from tests.insight.test_why import await_limits, is_worst
from tests.support.commands import TESSEL, Command, tessel
from tests.support.scripts import CHECK, NO_SCOUTS, PYTHON, assert_same, write_files

TEXT = (Path(__file__).parents[2] / "docs" / "tutorial.md").read_text()


def blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", TEXT, re.DOTALL | re.MULTILINE)


MODEL, SEQUENTIAL, MARKED, FINAL = blocks("python")


def folder_with(folder, study):
    write_files(folder, {"model.py": MODEL, "study.py": study})
    return folder


def test_every_version_gives_the_same_and_so_does_a_cluster(tmp_path):
    expected, *others = (
        PYTHON.run(folder_with(tmp_path / str(number), study), "study.py", args=["8"])
        for number, study in enumerate([SEQUENTIAL, MARKED, FINAL])
    )
    assert re.match("[1-7] of 8 members", expected.stdout), str(expected)
    for outcome in others:
        outcome.files["study.py"] = expected.files["study.py"]
        assert_same(expected, outcome)
    (commands,) = blocks("sh")
    printed = ""
    try:
        for line in commands.splitlines():
            with Command([TESSEL, *shlex.split(line)[1:]], folder=tmp_path / "2") as command:
                assert command.wait() == 0, str(command)
                printed += command.stdout
    finally:
        tessel("down", "--cluster", tmp_path / "2" / "cluster")
    assert printed.count(expected.stdout) == 1


def test_check_passes_and_why_points_at_the_line_that_the_text_names(tmp_path):
    (finding,) = blocks("text")
    line = re.search(r"study.py:(\d+)", finding)[1]
    checked = CHECK.run(folder_with(tmp_path, MARKED), "study.py", args=["3"])
    assert checked.status == 0 and "not compared" not in checked.stderr, str(checked)
    # The text turns run-ahead off for this.
    with PYTHON.start(tmp_path, "study.py", args=["100000"], env=NO_SCOUTS) as running:
        limit = await_limits(running, is_worst("sync_in_loop"))["insight"]["limits"][0]
    assert f"study.py:{line}\n    {limit['source']}\n  Why: {limit['problem']}.\n" in finding
    assert limit["site"].endswith(f"study.py:{line}")
