"""`--keep`, `--undo` and `--fresh`, as flags and as TESSEL_RESUME, and a log that is lost."""

import shutil
from pathlib import Path

import pytest

from tessel.undo import Job, finding
from tests.support.scripts import EMBEDDED, PYTHON, SCRIPT, SEQUENTIAL, write_files
from tests.support.stores import await_seals

SOURCE = """
    import tessel
    import os, sys
    from pathlib import Path

    @tessel.task
    def step(folder: tessel.ReadWriteDir):
        with open(folder / "state", "a") as file:
            file.write("+")

    @tessel.task
    def answer():
        return 42

    print(tessel.sync(answer()))
    step(Path("inputs"))
    tessel.barrier()
    Path("count").write_text(str(int(Path("count").read_text()) + 1))
    if order := sys.stdin.read():
        os.kill(os.getpid(), 9) if order == "kill" else 1 / 0
"""


@pytest.fixture
def work(tmp_path):
    write_files(tmp_path / "work", {SCRIPT: SOURCE, "inputs/state": "", "count": "0"})
    return tmp_path / "work"


def state(work):
    return (work / "inputs/state").read_text(), (work / "count").read_text()


def stopped(runner, work, how="raise", **options):
    assert runner.run(work, stdin=how, **options).status != 0
    assert state(work) == ("+", "1")


@pytest.mark.parametrize(
    ("options", "expected", "is_skipped"),
    [
        ([], ("+", "1"), True),
        (["--undo"], ("+", "1"), True),
        (["--keep"], ("++", "2"), True),
        (["--keep", "count"], ("+", "2"), True),
        (["--keep=inputs", "--quiet"], ("++", "1"), True),
        (["--keep", "count", "--keep", "inputs/"], ("++", "2"), True),
        (["--fresh"], ("++", "2"), False),
    ],
)
def test_each_flag(options, expected, is_skipped, cluster, work):
    stopped(cluster.runner, work)
    outcome = cluster.runner.run(work, options=options)
    assert (outcome.status, outcome.stdout, state(work)) == (0, "42\n", expected), str(outcome)
    assert bool(outcome.report["skipped"]) == is_skipped


@pytest.mark.parametrize(("choice", "count"), [("keep:count", "71"), ("undo", "1")])
def test_plain_python_is_told_how_to_answer(choice, count, work):
    stopped(PYTHON, work)
    (work / "count").write_text("70")
    outcome = PYTHON.run(work)
    assert outcome.status == 1 and "TESSEL_RESUME" in outcome.stderr, str(outcome)
    assert "Traceback" not in outcome.stderr and state(work) == ("+", "70")
    assert PYTHON.run(work, env={"TESSEL_RESUME": choice}).status == 0
    assert state(work) == ("+", count)


@pytest.mark.parametrize(
    ("options", "choice", "message"),
    [
        ([], "kept", "TESSEL_RESUME must be"),
        ([], "undo:count", "TESSEL_RESUME must be"),
        (["--keep", "--undo"], "", "cannot go with"),
        (["--fresh", "--keep", "count"], "", "cannot go with"),
    ],
)
def test_a_choice_that_makes_no_sense(options, choice, message, work):
    outcome = EMBEDDED.run(work, options=options, env={"TESSEL_RESUME": choice})
    assert outcome.status == 1 and message in outcome.stderr and state(work) == ("", "0")


def test_a_scripts_own_keep_is_left_to_it(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: "import sys; print(*sys.argv[1:])"})
    outcome = cluster.runner.run(tmp_path, options=["--keep"], args=["--keep", "a", "b.py"])
    assert outcome.stdout == "--keep a b.py\n"


def test_a_resume_from_an_empty_home_updates_once(cluster, work):
    stopped(cluster.runner, work, "kill")
    outcome = cluster.runner.run(work, env={"TESSEL_HOME": str(work.parent / "empty")})
    assert (outcome.status, state(work)) == (0, ("+", "1")), str(outcome)


def test_a_copy_with_no_log_changes_nothing(cluster, work):
    stopped(cluster.runner, work)
    shutil.copytree(work, copy := work.with_name("copy"), copy_function=shutil.copy)
    lose_log(work)
    options = ["--moved-from", str(work)]
    outcome = cluster.runner.run(copy, options=options)
    assert outcome.status == 1 and "--keep" in outcome.stderr, str(outcome)
    assert state(copy) == ("+", "1")
    assert cluster.runner.run(copy, options=["--keep"]).status == 0
    assert state(copy) == ("++", "2")


def lose_log(work):
    await_seals(work)
    shutil.rmtree(finding.find(Job(str(work), SCRIPT)).folder)


@pytest.mark.parametrize("line", ["pass", "import py_compile; py_compile.compile('late.py')"])
def test_a_job_that_changed_no_file_needs_no_log(cluster, work, line):
    """Bytecode, as a library's first import writes it, is no change."""
    call = "print(tessel.task(lambda x: -x)(-1))"
    source = f"import sys, tessel\n{call}\n{line}\nassert not sys.stdin.read()"
    write_files(work, files := {SCRIPT: source, "late.py": ""})
    assert cluster.runner.run(work, stdin="stop").status == 1
    shutil.rmtree(work)
    write_files(work, files)
    outcome = cluster.runner.run(work)
    assert outcome.status == 0, str(outcome)
    assert outcome.report["skipped"] == 1


def test_a_run_line_by_line_resumes_too(cluster, work):
    stopped(cluster.runner, work)
    stopped(SEQUENTIAL, work)
    assert (SEQUENTIAL.run(work).status, state(work)) == (0, ("+", "1"))
    assert (cluster.runner.run(work).status, state(work)) == (0, ("++", "2"))


def test_lines_before_the_import_are_named(work):
    write_files(work, {SCRIPT: "    print(1)\n" + SOURCE})
    assert "before `import tessel`" not in PYTHON.run(work, stdin="raise").stderr
    assert f"line 1 of {work / SCRIPT} ran before `import tessel`" in PYTHON.run(work).stderr


MARKERS = """
    import os, sys, time, tessel
    from pathlib import Path

    @tessel.task
    def model(member, out: tessel.WriteFile):
        time.sleep(0.2)
        Path(out).write_text(str(member))

    order = sys.stdin.read()
    for member in range(2):
        if not os.path.exists(f"done{member}"):
            model(member, f"out{member}")
            Path(f"done{member}").write_text("")
        if order:
            os.kill(os.getpid(), 9)
"""


def test_under_keep_no_marker_gets_ahead_of_its_work(cluster, work):
    write_files(work, {SCRIPT: MARKERS})
    cluster.runner.run(work, stdin="kill", options=["--keep"])
    assert cluster.runner.run(work, options=["--keep"]).status == 0
    assert [Path(work, f"out{member}").read_text() for member in range(2)] == ["0", "1"]


def test_keep_asks_once_if_a_marker_may_have_got_ahead(cluster, work):
    write_files(work, {SCRIPT: MARKERS})
    cluster.runner.run(work, stdin="kill")
    outcome = cluster.runner.run(work, options=["--keep"])
    assert outcome.status == 1 and "--keep" in outcome.stderr, str(outcome)
    assert not (work / "done1").exists()
    assert cluster.runner.run(work, options=["--keep"]).status == 0


def test_a_file_that_the_script_only_writes_is_no_marker(cluster, work):
    """Tessel itself looks at each path that the script opens, and at each output."""
    write_files(work, {SCRIPT: MARKERS.replace('not os.path.exists(f"done{member}")', "True")})
    cluster.runner.run(work, stdin="kill")
    outcome = cluster.runner.run(work, options=["--fresh"])
    assert outcome.status == 0, str(outcome)
