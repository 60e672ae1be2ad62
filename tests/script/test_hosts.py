"""Tessel as a guest in another program: a test runner, a prompt, IPython, a type checker."""

import sys

import pytest

from tests.support.scripts import Runner, write_files

TASKS = """
import numpy as np
from tessel import ReadWrite, sync, task
@task
def bump(values: ReadWrite[np.ndarray]):
    values += 1

@task
def fail():
    raise KeyError("from the task")

"""


def python(cluster, *words):
    return Runner((sys.executable, *words), {"TESSEL_CLUSTER": str(cluster.folder)})


def test_under_pytest(cluster, tmp_path):
    tests = """
import pytest
def test_writes():
    values = np.zeros(2)
    bump(values)
    assert sync(values).tolist() == [1, 1]
    assert bump(values) is None
def test_raises():
    with pytest.raises(KeyError):
        fail()
"""
    write_files(tmp_path, {"test_mine.py": TASKS + tests})
    outcome = python(cluster, "-m", "pytest", "-q").run(tmp_path, "test_mine.py")
    assert outcome.status == 0, str(outcome)
    assert "2 passed" in outcome.stdout


def test_at_a_prompt(cluster, tmp_path):
    lines = TASKS + "sync(fail())\nvalues = np.zeros(2)\n_ = bump(values)\nprint(values)\n"
    outcome = python(cluster, "-q").run(tmp_path, "-i", stdin=lines)
    assert (outcome.status, outcome.stdout) == (0, "[1. 1.]\n"), str(outcome)
    assert "KeyError: 'from the task'" in outcome.stderr


def test_a_lone_call_at_a_prompt_gives_its_value(cluster, tmp_path):
    lines = TASKS + "result = bump(np.zeros(2))\nprint(result is None)\n"
    outcome = python(cluster, "-q").run(tmp_path, "-i", stdin=lines)
    assert (outcome.status, outcome.stdout) == (0, "True\n"), str(outcome)


def test_so_do_calls_in_a_loop_there(cluster, tmp_path):
    lines = TASKS + "results = [bump(np.zeros(2)) for _ in range(2)]\nprint(results[0] is None)\n"
    outcome = python(cluster, "-q").run(tmp_path, "-i", stdin=lines)
    assert (outcome.status, outcome.stdout) == (0, "True\n"), str(outcome)
    assert "so its calls wait" in outcome.stderr


def test_failure_that_no_sync_saw_sets_the_status_of_a_command(cluster, tmp_path):
    outcome = python(cluster, "-c").run(tmp_path, TASKS + "fail()")
    assert outcome.status == 1, str(outcome)
    assert "KeyError: 'from the task'" in outcome.stderr


def test_in_ipython(cluster, tmp_path):
    cells = [
        TASKS,
        "@task\ndef speak(x):\n    print('task', len(x))\n\nprint('first')",
        "result = speak([1]); print(result is None)",
        "sync(fail())",
        "speak('ab');",
        "values = np.zeros(2); bump(values); print(type(values).__name__, values)",
    ]
    shell = f"""
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance(colors="nocolor")
shell.showtraceback = lambda *_, **__: None
print([shell.run_cell(cell).success for cell in {cells!r}])
"""
    runner = python(cluster, "-c")
    outcome = runner.run(tmp_path, shell, env={"IPYTHONDIR": str(tmp_path / "ipython")})
    expected = (
        "first\ntask 1\nTrue\ntask 2\nndarray [1. 1.]\n[True, True, True, False, True, True]\n"
    )
    assert (outcome.status, outcome.stdout) == (0, expected), str(outcome)


def test_type_checkers_see_a_tasks_own_signature(tmp_path):
    source = """
        from tessel import ReadWrite, WriteFile, sync, task
        @task(cores=2)
        def step(state: ReadWrite[list[int]], out: WriteFile) -> float:
            return 1.0
        reveal_type(sync(step([], "a")))
        step("text", "a")
    """
    write_files(tmp_path, {"script.py": source})
    outcome = Runner((sys.executable, "-m", "mypy", "--cache-dir=/dev/null")).run(tmp_path)
    assert 'float"' in outcome.stdout.splitlines()[0], str(outcome)
    assert 'script.py:6: error: Argument 1 to "step" has incompatible type' in outcome.stdout


def test_script_that_ipython_runs(cluster, tmp_path):
    (tmp_path / "job.py").write_text(
        "import tessel\n@tessel.task\ndef run():\n    pass\nprint(run() is None)\n"
    )
    shell = """
from IPython.core.interactiveshell import InteractiveShell
InteractiveShell.instance().run_cell("%run job.py\\n%run job.py")
"""
    runner = python(cluster, "-c")
    outcome = runner.run(tmp_path, shell, env={"IPYTHONDIR": str(tmp_path / "ipython")})
    assert (outcome.status, outcome.stdout) == (0, "True\nTrue\n"), str(outcome)


def test_cell_seeds_before_it_imports_tessel(cluster, tmp_path):
    cells = [
        "import random\ndef prepare(): random.seed(1)\nprepare()",
        "import tessel",
        "print(tessel.task(lambda: random.random())())",
    ]
    shell = f"""
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance()
shell.showtraceback = lambda *_, **__: None
print([shell.run_cell(cell, store_history=True) for cell in {cells!r}][-1].error_in_exec)
"""
    runner = python(cluster, "-c")
    outcome = runner.run(tmp_path, shell, env={"IPYTHONDIR": str(tmp_path / "ipython")})
    assert outcome.stdout.startswith("0.13436424411240122\nNone"), str(outcome)


PROFILE = "-m cProfile -o /dev/null"
DRAW = """import os, tessel
print(int(tessel.task(lambda: (random.random(), os.getpid())[1])()) == os.getpid())
"""


@pytest.mark.parametrize(
    ("host", "start", "is_seeded"),
    [
        ("-c", "import random; random.seed('a long text' * 999)", True),
        ("-c", "import tessel, random; random.seed(1)", True),
        ("-c", "import tessel, random", False),
        ("-c", "import random, tessel; random.seed()", False),
        (PROFILE, "import random; [random.seed][0]('one')", True),
        (PROFILE, "import random; random.setstate(random.Random().getstate())", True),
        (PROFILE, "import random", False),
        (PROFILE, "from numpy import random; [random.seed][0](1)", True),
        (PROFILE, "from numpy import random; random.set_state(random.MT19937().state)", True),
        (PROFILE, "from numpy import random; random.rand(5000)", False),
    ],
)
def test_other_host_seeds_before_the_first_call(host, start, is_seeded, cluster, tmp_path):
    write_files(tmp_path, {"mine.py": (text := f"{start}\n{DRAW}")})
    outcome = python(cluster, *host.split()).run(tmp_path, text if host == "-c" else "mine.py")
    assert outcome.stdout.startswith(f"{is_seeded}\n"), str(outcome)


@pytest.mark.parametrize("test", ["back is GAP", "early(back)", "(lambda: back is GAP)()"])
def test_identity_of_a_copy_is_refused_at_a_prompt(cluster, tmp_path, test):
    lines = "GAP = -999.0\nearly = lambda value: value is GAP\nback = task(lambda: GAP)()\n"
    lines += f"print(type(back) is float, early(GAP))\nprint({test})\n"
    outcome = python(cluster, "-q").run(tmp_path, "-i", stdin=TASKS + lines)
    assert outcome.stdout == "True True\n", str(outcome)
    assert "tests the identity of equal values" in outcome.stderr


def test_a_tracer_may_not_hide_a_test_of_identity_at_a_prompt(cluster, tmp_path):
    lines = "import sys\nGAP = -999.0\nback = task(lambda: GAP)()\n"
    lines += "print(sys.settrace(None))\nprint(sys.settrace(None), back is GAP)\n"
    outcome = python(cluster, "-q").run(tmp_path, "-i", stdin=TASKS + lines)
    assert outcome.stdout == "None\n", str(outcome)
    assert "a debugger or tracer" in outcome.stderr


def test_a_pools_worker_has_put_its_files_on_disk_when_a_call_returns(cluster, tmp_path):
    script = """
        import multiprocessing, os
        import tessel

        @tessel.task
        def rate(curve: tessel.WriteDir):
            os.mkdir(curve)
            if curve == "failed":
                raise ValueError

        def process(name):
            tessel.map(rate, [name]) if name == "mapped" else rate(name)

        if __name__ == "__main__":
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                for name in "called", "mapped", "failed":
                    pool.apply_async(process, [name]).wait()
                    print(os.path.isdir(name))
    """
    write_files(tmp_path, {"script.py": script})
    outcome = python(cluster).run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "True\n" * 3), str(outcome)


def test_a_sites_customizing_module_does_not_leave_the_hash_seed_open(cluster, tmp_path):
    script = "import tessel, sys\nprint(sys.flags.hash_randomization)"
    write_files(tmp_path, {"script.py": script, "etc/sitecustomize.py": ""})
    outcome = python(cluster).run(tmp_path, env={"PYTHONPATH": str(tmp_path / "etc")})
    assert outcome.stdout == "0\n", str(outcome)


@pytest.mark.parametrize(("flag", "shown"), [("-O", "(1, 0)"), ("-bb", "(0, 2)")])
def test_task_has_pythons_flags(flag, shown, cluster, tmp_path):
    flags = "print(tessel.task(lambda: (sys.flags.optimize, sys.flags.bytes_warning))())"
    write_files(tmp_path, {"mine.py": f"import sys, tessel\n{flags}"})
    outcome = python(cluster, flag).run(tmp_path, "mine.py")
    assert outcome.stdout == f"{shown}\n", str(outcome)
