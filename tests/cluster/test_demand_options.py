"""What `--slurm` and `--detach` do that needs no Slurm."""

import re
import subprocess
from pathlib import Path

import pytest

from tessel.launch.demand.requests import parse
from tessel.system.errors import ClusterError
from tests.support.commands import TESSEL, wait_until


@pytest.mark.parametrize(
    ("text", "options", "each"),
    [
        ("-p a -t 5", ["--exclusive", "-p", "a", "-t", "5"], 1),
        ("-c4 -N2", ["-c4", "-N2"], 2),
        ("--nodes 3 --ntasks-per-node=8", ["--nodes", "3", "--ntasks-per-node=8"], 3),
        ("-c 1 --comment='a; `b`'", ["-c", "1", "--comment=a; `b`"], 1),
        ("-s --signal=TERM@90", ["-s", "--signal=TERM@90", "--signal=B:USR1@90"], 1),
    ],
)
def test_options_for_sbatch(text, options, each):
    supply = parse(text, 4)
    assert (supply.options, supply.nodes_each) == (options, each)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("-p 'a", "No closing quotation"),
        ("compute", "takes sbatch's options"),
        ("-c 1 : -c 2", "one kind of node"),
        ("-Jmine", "leave --job-name"),
        ("--job=ocean", "leave --job-name"),
        ("--arr 1-9", "use --max-nodes"),
        ("--array=1-9", "use --max-nodes"),
        ("-N 1-2", "must be a number"),
        ("-N 5", "from 1 to --max-nodes"),
    ],
)
def test_options_that_cannot_work(text, cause):
    with pytest.raises(ClusterError, match=cause):
        parse(text, 4)


def run(folder, *words):
    return subprocess.run([TESSEL, "run", *words], cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("--slurm --exclusive", "go together"),
        ("--slurm -t5 --max-nodes 2 --cluster basin", "leave out --cluster"),
        ("--slurm -t5 --max-nodes 2 --detach", "needs sinfo, which is not on PATH"),
    ],
)
def test_a_run_that_cannot_begin_says_why(words, cause, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    (tmp_path / "study.py").write_text("print(1)")
    result = run(tmp_path, *words.split(), "study.py")
    assert (result.returncode, result.stdout) == (1, "") and cause in result.stderr


def test_a_detached_run_lets_go_of_the_terminal_and_keeps_its_arguments(tmp_path):
    (tmp_path / "study.py").write_text("""
import os, sys, time, tessel
while not os.path.exists(tessel.untracked("go")):
    time.sleep(0.02)
print(tessel.task(lambda words: words)(sys.argv[1:]))
""")
    words = "--detach", "study.py", "--detach", "$HOME; 'x'"
    first, second = run(tmp_path, *words), run(tmp_path, *words)
    (tmp_path / "go").touch()
    assert first.returncode == 0
    assert second.returncode == 1 and "is already running" in second.stderr
    output, errors = map(Path, re.findall(r"(?m)^  \w+: +(.*)", first.stderr))
    wait_until(lambda: "has ended with status 0" in errors.read_text(), "the run to end")
    assert output.read_text() == f"{list(words[2:])}\n"


def test_a_detached_run_has_the_inputs_that_the_shell_gave_it(tmp_path):
    (tmp_path / "study.py").write_text("import sys\nprint(input(), open(sys.argv[1]).read())")
    line = f"echo piped | {TESSEL} run --detach study.py <(echo given) > out 2> errors"
    subprocess.run(["bash", "-c", line], cwd=tmp_path, check=True)
    wait_until(lambda: "has ended" in (tmp_path / "errors").read_text(), "the run to end")
    assert (tmp_path / "out").read_text() == "piped given\n\n"
