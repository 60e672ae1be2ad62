"""The examples and the benchmarks, run as a user would run them, at small sizes."""

import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.clusters import running_cluster
from tests.support.commands import Command
from tests.support.scripts import EMBEDDED, ORACLE, PYTHON, SEQUENTIAL, assert_same, read_files
from tests.support.stores import stores_of

ROOT = Path(__file__).parents[1]
EXAMPLE = ROOT / "examples" / "ensemble.py"
SMALL = ["--members", "5", "--years", "6"]


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    outcome = ORACLE.run(tmp_path_factory.mktemp("oracle"), EXAMPLE, args=SMALL)
    assert outcome.status == 0, str(outcome)
    assert "Mean warming 0.0" in outcome.stdout
    assert not outcome.files
    return outcome


@pytest.mark.parametrize("runner", [SEQUENTIAL, PYTHON], ids=["sequential", "embedded"])
def test_the_example_prints_the_line_by_line_answer(runner, expected, tmp_path):
    before = read_files(EXAMPLE.parent)
    assert_same(expected, runner.run(tmp_path, EXAMPLE, args=SMALL))
    assert read_files(EXAMPLE.parent) == before


def test_the_example_prints_the_same_on_four_nodes_of_four_slots(expected, tmp_path):
    work = tmp_path / "work"
    work.mkdir()
    with running_cluster(tmp_path / "cluster", nodes=4, slots=4) as cluster:
        outcome = cluster.runner.run(work, EXAMPLE, args=SMALL)
    assert_same(expected, outcome)
    assert outcome.report["executed"] >= 5 * (1 + 2 * 7)


@pytest.mark.skipif(not shutil.which("gfortran"), reason="needs gfortran")
def test_the_compiled_example_gives_the_line_by_line_files_and_runs_only_new_years(tmp_path):
    plain = shutil.copytree(ROOT / "examples" / "compiled", tmp_path / "plain")
    subprocess.run(["gfortran", "-O2", "-o", "model", "model.f90"], cwd=plain, check=True)
    work = shutil.copytree(plain, tmp_path / "work")
    for years, calls in (2, 8), (3, 4):
        args = ["--members", "2", "--years", str(years)]
        expected = ORACLE.run(plain, "ensemble.py", args=args)
        assert f"archive/m001/{years - 1:03}.txt" in expected.files, str(expected)
        actual = EMBEDDED.run(work, "ensemble.py", args=args, options=["--reuse"])
        assert_same(expected, actual)
        assert actual.report["executed"] == calls


@pytest.mark.parametrize("is_compiled", [False, True], ids=["ensemble", "compiled"])
def test_an_example_that_is_killed_twice_ends_as_it_does_sequentially(is_compiled, tmp_path):
    plain = shutil.copytree(EXAMPLE.parent / ("compiled" * is_compiled), tmp_path / "plain")
    if is_compiled and not shutil.which("gfortran"):
        pytest.skip("needs gfortran")
    if is_compiled:
        subprocess.run(["gfortran", "-O2", "-o", "model", "model.f90"], cwd=plain, check=True)
    work = shutil.copytree(plain, tmp_path / "work")
    how = {"script": "ensemble.py", "args": ["--members", "16", "--years", "20"]}
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        done = 0
        for _ in range(2):
            with cluster.runner.start(work, **how) as running:
                running.wait_for(lambda done=done: ledger_length(work) > done + 3, "some tasks")
                running.kill()
                assert running.wait() == -signal.SIGKILL
            done = ledger_length(work)
        outcome = cluster.runner.run(work, **how)
    assert_same(SEQUENTIAL.run(plain, **how), outcome)
    assert outcome.status == 0 and outcome.report["skipped"] and outcome.report["executed"]


def ledger_length(work):
    """Return how many entries the job's runs have heard that its ledger has."""
    notes = (each.read_text().split() for store in stores_of(work) for each in store.glob("ledger"))
    return sum(int(note[1]) for note in notes if note)


def test_the_benchmark_command_checks_and_reports_workloads(tmp_path):
    results = tmp_path / "results.jsonl"
    names = ["flat", "stencil", "directories"]
    options = ["--runs", 1, "--size", 5, "--nodes", 2, "--slots", 1, "--json", results]
    with Command([sys.executable, "-m", "bench", *names, *options], folder=ROOT) as command:
        assert command.wait() == 0, str(command)
        assert "\nstencil.efficiency_pct " in command.stdout
    lines = [json.loads(line) for line in results.read_text().splitlines()]
    assert [line["case"] for line in lines] == names
    assert all(line["wall_s"]["median"] > 0 for line in lines)
