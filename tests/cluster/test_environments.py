"""A job's workers start from the script's own Python, where the node can run that."""

import sys

from tests.support.environments import make_environment
from tests.support.scripts import SCRIPT, Runner, write_files

SOURCE = """
    import sys, numpy, six, tessel

    @tessel.task
    def look():
        return sys.prefix, numpy.__version__, six.__version__

    print(*tessel.sync(look()))
"""
OTHERS = {"numpy": "2.4.99", "six": "0.7"}


def run(cluster, python, folder, **how):
    write_files(folder / "work", {SCRIPT: SOURCE})
    return Runner((python,), {"TESSEL_CLUSTER": str(cluster.folder)}).run(folder / "work", **how)


def hide_from_nodes(python):
    """As if the environment were on the script's machine alone."""
    [site] = python.parents[1].glob("lib/*/site-packages")
    (site / "away.pth").write_text(
        "import os, sys; 'describe' in sys.orig_argv[-1] and os._exit(9)"
    )


def test_tasks_have_the_scripts_packages_and_not_the_nodes(cluster, tmp_path):
    python = make_environment(tmp_path / "my env", OTHERS)
    outcome = run(cluster, python, tmp_path)
    assert (outcome.stdout, outcome.stderr) == (f"{tmp_path}/my env 2.4.99 0.7\n", "")


def test_packages_on_the_scripts_own_path_come_before_those_of_a_shared_python(cluster, tmp_path):
    [site] = make_environment(tmp_path / "env", OTHERS).parents[1].glob("lib/*/site-packages")
    env = {"PYTHONPATH": f"../{site.relative_to(tmp_path)}"}
    outcome = run(cluster, sys.executable, tmp_path, env=env)
    assert outcome.stdout == f"{sys.prefix} 2.4.99 0.7\n", str(outcome)


def test_the_nodes_python_stands_in_for_an_equal_one_that_it_cannot_run(cluster, tmp_path):
    hide_from_nodes(python := make_environment(tmp_path / "env", {}))
    outcome = run(cluster, python, tmp_path)
    assert outcome.stdout.startswith(f"{sys.prefix} "), str(outcome)


def test_a_refusal_lists_all_differences_and_the_fix(cluster, tmp_path):
    python = make_environment(tmp_path / "env", OTHERS | {"pytest": "0.1"})
    hide_from_nodes(python)
    outcome = run(cluster, python, tmp_path)
    assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
    last = outcome.stderr.splitlines()[-1]
    for part in "numpy 2.4.99, but", "six 0.7, but", "pytest 0.1, but", f"{python}, does not start":
        assert part in last


def test_another_release_of_tessel_is_refused_for_that_alone(cluster, tmp_path):
    python = make_environment(tmp_path / "env", OTHERS | {"tessel": "0.4.99"})
    outcome = run(cluster, python, tmp_path)
    assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
    assert "the script has tessel 0.4.99, but this node has tessel" in outcome.stderr
    assert "numpy" not in outcome.stderr
