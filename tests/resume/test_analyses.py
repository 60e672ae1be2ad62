"""An edited run that only reads a stopped run's files is run on those, and prints once."""

import socket

import pytest

from tests.support.commands import wait_until
from tests.support.scripts import PYTHON, SCRIPT, write_files

SOURCE = """
import glob, os, sys, tessel
from pathlib import Path

@tessel.task
def step(path: tessel.ReadWriteFile):
    Path(path).write_text(Path(path).read_text() + "+")

@tessel.task
def size(path: tessel.ReadFile):
    return len(Path(path).read_text())

print("start\\nof", end=" ", flush=True)
tessel.sync(size("input"))
if os.path.exists("../models"):
    step("state")
    os.mkdir("out")
    Path("out/a").write_text("four")
    tessel.barrier()
    sys.exit(os.path.getsize("../models"))
"""
GLOB = 'print(glob.glob("out/*"), flush=True)\n'


@pytest.fixture
def resume(cluster, tmp_path):
    def resume(analysis, runner=cluster.runner, last_words="", **options):
        write_files(work, {SCRIPT: SOURCE + analysis, "state": "", "input": "", "../models": "1"})
        assert runner.run(work).status == 1
        (tmp_path / "models").unlink()
        with runner.start(work, **options) as run:
            run.wait()  # Its relay may write later.
            wait_until(lambda: last_words in run.stderr, "the held errors")
            return run.finish()

    work = tmp_path / "work"
    return resume


@pytest.mark.parametrize(
    ("analysis", "printed"),
    [(GLOB, "['out/a']"), ('print(open("out/a").read())', "four"), ('print(size("state"))', "1")],
)
def test_it_sees_the_files_and_no_line_shows_twice(resume, tmp_path, analysis, printed):
    outcome = resume(f'open("rows", "a").write("x")\n{analysis}\nos.chdir("..")')
    assert (outcome.status, outcome.stdout) == (0, f"start\nof {printed}\n"), str(outcome)
    assert (tmp_path / "work/rows").read_text() == "x"


@pytest.mark.parametrize(
    "line",
    [
        "import logging; logging.warning(found)",
        'import subprocess; subprocess.check_output(f"echo {found} >&2", shell=True)',
    ],
)
def test_standard_error_is_that_of_the_second_go(resume, line):
    start = 'print("begun", file=sys.stderr)\nfound = "found " + str(len(glob.glob("out/*")))\n'
    outcome = resume(start + line)
    counts = [outcome.stderr.count(text) for text in ("begun", "found 0", "found 1")]
    assert (outcome.status, counts) == (0, [1, 0, 1]), str(outcome)


@pytest.mark.parametrize("end", ["os.kill(os.getpid(), 9)", "1 / 0", "pass"])
def test_held_errors_are_shown_if_there_is_no_second_go(resume, end):
    outcome = resume(f'print("last" + " words", file=sys.stderr); {end}', last_words="last w")
    assert outcome.stderr.count("last w") == 1


def test_the_same_holds_under_plain_python(resume):
    assert resume(GLOB, PYTHON).stdout == "start\nof ['out/a']\n"


@pytest.mark.parametrize(
    "line",
    [
        "sys.stdin.read()",
        'open(tessel.untracked("../count"), "a").write("x")',
        'os.system("echo shown")',
        'if glob.glob("out/*"): step("state")',
    ],
)
def test_it_asks_if_a_second_go_could_do_harm(resume, tmp_path, line):
    outcome = resume(GLOB + line, stdin="text")
    assert outcome.status == 1 and "--keep" in outcome.stderr, str(outcome)
    assert outcome.stdout.count("start\nof [") == 1
    assert (tmp_path / "work/state").read_text() == "+"


def test_held_output_outlasts_a_sudden_exit(resume):
    assert resume(GLOB + "os._exit(3)").stdout == "start\nof []\n"


def test_the_models_start_from_the_first_files_after_a_failed_analysis(resume, cluster, tmp_path):
    assert (
        "ZeroDivisionError" in resume('Path("plot").write_text(open("out/a").read()); 1 / 0').stderr
    )
    (tmp_path / "models").touch()
    outcome = cluster.runner.run(tmp_path / "work")
    assert (outcome.status, (tmp_path / "work/state").read_text()) == (0, "+"), str(outcome)


def test_it_asks_if_the_second_go_does_not_print_the_same(cluster, tmp_path):
    script = SOURCE.replace('"start\\nof"', "os.urandom(9)") + GLOB
    write_files(
        work := tmp_path / "work", {SCRIPT: script, "state": "", "input": "", "../models": "1"}
    )
    assert cluster.runner.run(work).status == 1
    (tmp_path / "models").unlink()
    outcome = cluster.runner.run(work)
    assert outcome.status == 1 and "out/a" not in outcome.stdout, str(outcome)
    assert "out/a" in cluster.runner.run(work, options=["--keep"]).stdout


def test_it_asks_after_a_request_to_a_local_server(resume):
    with socket.socket(socket.AF_UNIX) as server:
        server.bind("")
        server.listen()
        connect = f"import socket; socket.socket(socket.AF_UNIX).connect({server.getsockname()})"
        outcome = resume(GLOB + connect)
    assert outcome.status == 1 and "--keep" in outcome.stderr, str(outcome)
