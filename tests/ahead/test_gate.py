"""The gate for run-ahead: with scouts forced on them, scripts still do what they do line by line.

The usual run takes a few of the hazards, of the other tables' cases and of the random programs.

    TESSEL_TEST_GATE=patient,hasty,waits pytest tests/ahead/test_gate.py -n 16

takes every case and 300 programs, with each of those ways to force scouts. `script.ahead.forcing`
says what they mean. `unforced` is run-ahead as users have it. With `--junitxml`, each test's
properties say how many of its calls were adopted.
"""

import os
import zlib
from pathlib import Path

import pytest

from tests.programs import paths, sums
from tests.programs.operations import operating_program
from tests.programs.rich import RichProgram
from tests.programs.sharing import sharing_program
from tests.programs.simple import SimpleProgram
from tests.support import cases
from tests.support.cases import check_case, read_table, runs_of
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

HERE = Path(__file__).parent
CHOSEN = [way for way in os.environ.get("TESSEL_TEST_GATE", "").split(",") if way]
FORCINGS = "patient", "hasty", "waits"
GROUPS = "ambient conformance failing pending residue script undeclared view".split()  # noqa: SIM905
ONE_CASE_IN = 400
USUAL_HAZARDS = (
    *("writes-an-untracked-file", "dates-a-folder", "worker-has-kept", "by-the-script"),
    *("dumps-core", "scripts-process", "then-replaces", "out-of-sight", "upgrades-late"),
    *("only-in-wrong-turns", "folder-has-another-mode"),
)
WRONG_TURNS = """@task
def score(m):
    time.sleep(0.15)
    return m
skip = set()
for m in range(12):
    if m not in skip:
        act(m)
    if score(m) % 3 == 0:
        skip.update([m + 1, m + 2])"""
HAZARDS = [
    case
    for table in sorted(HERE.glob("cases/*.txt"))
    for case in read_table(table, WRONG_TURNS=WRONG_TURNS)
    if CHOSEN or case.name.endswith(USUAL_HAZARDS)
]
PROGRAMS = {
    "simple": lambda seed: {SCRIPT: SimpleProgram(seed).source(length=200)},
    "rich": lambda seed: {SCRIPT: RichProgram(seed).source(length=200)},
    "operations": lambda seed: {SCRIPT: operating_program(seed)},
    "paths": lambda seed: {SCRIPT: paths.path_program(seed), **paths.FILES},
    "sharing": lambda seed: {SCRIPT: sharing_program(seed, seed + 1000, harmless=True)},
    "sums": lambda seed: {SCRIPT: sums.generate(seed)},
}


def sampled(name, one_in):
    """Return the forcings for a script. A new one does not change which others are in the share."""
    number = zlib.crc32(name.encode())
    return CHOSEN or [FORCINGS[number // one_in % len(FORCINGS)]] * (number % one_in == 0)


def adopted_in(outcome):
    return (outcome.report or {}).get("ahead: adopted", 0)


@pytest.fixture
def forcing(request, monkeypatch, record_property):
    def run_and_count(*args, **options):
        expected, actual = run_with_oracle(*args, **options)
        record_property("adopted", adopted_in(actual))
        return expected, actual

    monkeypatch.setattr(cases, "run_with_oracle", run_and_count)
    monkeypatch.setenv("TESSEL_AHEAD", "1")
    monkeypatch.setenv("TESSEL_AHEAD_FORCED", request.param.replace("unforced", ""))


@pytest.mark.parametrize("forcing", CHOSEN or ["hasty"], indirect=True)
@pytest.mark.parametrize("case", HAZARDS, ids=lambda case: case.name)
def test_hazard(case, forcing, tmp_path, request):
    check_case(case, "cluster", tmp_path, request)


@pytest.mark.parametrize(
    ("case", "way", "forcing"),
    [
        pytest.param(*run.values, forcing, id=f"{group}/{run.id}-{forcing}")
        for group in GROUPS
        for run in runs_of(HERE.parent / group / "cases")
        for forcing in sampled(run.id, ONE_CASE_IN)
    ],
    indirect=["forcing"],
)
def test_table_case(case, way, forcing, tmp_path, request):
    check_case(case, way, tmp_path, request)


@pytest.mark.parametrize(
    ("kind", "seed", "forcing"),
    [
        (kind, seed, forcing)
        for kind in (PROGRAMS if CHOSEN else ["paths"])
        for seed in range(50 if CHOSEN else 1)
        for forcing in sampled(kind, 1)
    ],
    indirect=["forcing"],
)
def test_random_program(kind, seed, forcing, cluster, tmp_path):
    expected, actual = cases.run_with_oracle(cluster.runner, tmp_path, PROGRAMS[kind](seed))
    assert expected.status == 0, f"Broken program: {expected}"
    assert_same(expected, actual)
