"""Scripts as people write and start them."""

import sys

import pytest

from tests.support.commands import Command
from tests.support.scripts import PYTHON, SCRIPT, write_files

SOURCE = """import tessel
@tessel.task
def find(log: tessel.ReadWrite[list]):
    log.append("é")
log = []
print(tessel.sync(find(log)) is None, tessel.sync(log))
"""
ANSWER = "True ['é']\n"


@pytest.mark.parametrize(
    "content",
    [
        SOURCE.replace("\n", "\r\n").encode(),
        SOURCE.encode("utf-8-sig"),
        f"# coding: latin-1\n{SOURCE}".encode("latin-1"),
        SOURCE.replace("    ", "\t").rstrip().encode(),
    ],
    ids=["crlf", "byte-order-mark", "latin-1", "tabs"],
)
def test_source_files_as_people_save_them(content, cluster, tmp_path):
    write_files(tmp_path, {"my run/no suffix": content})
    outcome = PYTHON.run(tmp_path, "my run/no suffix", env={"TESSEL_CLUSTER": str(cluster.folder)})
    assert (outcome.status, outcome.stdout) == (0, ANSWER), str(outcome)


@pytest.mark.parametrize(
    "words",
    [["-m", "model.run"], ["model"], ["-c", SOURCE], ["-"], ["-u", "-W", "error", "model/run.py"]],
    ids=["module", "directory", "command", "standard-input", "flags"],
)
def test_ways_to_start_python(words, cluster, tmp_path):
    write_files(tmp_path, {"model/run.py": SOURCE, "model/__main__.py": SOURCE})
    env = {"TESSEL_CLUSTER": str(cluster.folder)}
    with Command([sys.executable, *words], folder=tmp_path, env=env, stdin=SOURCE) as command:
        assert (command.wait(), command.stdout) == (0, ANSWER), str(command)


def test_optimise_flag_reaches_the_tasks(cluster, tmp_path):
    source = "import tessel\n@tessel.task\ndef run():\n    assert False\nprint(tessel.sync(run()))"
    write_files(tmp_path, {SCRIPT: source})
    outcome = PYTHON.run(tmp_path, options=["-O"], env={"TESSEL_CLUSTER": str(cluster.folder)})
    assert (outcome.status, outcome.stdout) == (0, "None\n"), str(outcome)


def test_script_behind_a_link_finds_its_modules(cluster, tmp_path):
    source = "import tessel, physics\nprint(tessel.sync(tessel.task(physics.rate)()))"
    write_files(tmp_path, {"code/run.py": source, "code/physics.py": "def rate(): return 2"})
    (tmp_path / SCRIPT).symlink_to("code/run.py")
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "2\n"), str(outcome)


def test_syntax_error_is_reported_as_python_does(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: "import tessel\nprint(1))\n"})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 1
    assert "line 2" in outcome.stderr
    assert outcome.stderr.splitlines()[-1].startswith("SyntaxError")


def test_reader_of_the_output_goes_away(cluster, tmp_path):
    source = "import tessel\nfor n in range(300):\n    tessel.task(print)('line\\n' * 1000)"
    write_files(tmp_path, {SCRIPT: source})
    pipeline = ["sh", "-c", '"$@" | head -1', "sh", *cluster.runner.words, SCRIPT]
    with Command(pipeline, folder=tmp_path) as command:
        assert (command.wait(), command.stdout) == (0, "line\n"), str(command)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="needs the type statement")
def test_modes_behind_type_statements(cluster, tmp_path):
    source = """
        from tessel import *
        type State[T] = ReadWrite[list[T]]
        type Output = WriteFile | None
        @task
        def step[T](state: State[T], item: T, out: Output):
            state.append(item)
            open(out, "w").close()
        state = []
        step(state, 1, "out")
        print(sync(state))
    """
    write_files(tmp_path, {SCRIPT: source})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "[1]\n"), str(outcome)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="needs type parameters")
def test_task_looks_at_the_hints_of_a_generic_method(cluster, tmp_path):
    source = """
        import typing, tessel
        class Box[T]:
            def swap[U](self, item: U) -> T: ...
        @tessel.task
        def look():
            return typing.get_type_hints(Box.swap)
        print(*tessel.sync(look()))
    """
    write_files(tmp_path, {SCRIPT: source})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "item return\n"), str(outcome)


def test_task_sees_the_index_of_an_array_job(cluster, tmp_path):
    source = """
        import os, tessel
        @tessel.task
        def look():
            unnamed = os.environ.get("slurm_nodeid".upper())  # As a library would read it.
            return os.environ.get("slurm_array_task_id".upper()), unnamed == "script"
        print(*tessel.sync(look()))
    """
    write_files(tmp_path, {SCRIPT: source})
    env = {"SLURM_ARRAY_TASK_ID": "17", "SLURM_NODEID": "script"}
    outcome = cluster.runner.run(tmp_path, env=env)
    assert (outcome.status, outcome.stdout) == (0, "17 False\n"), str(outcome)
