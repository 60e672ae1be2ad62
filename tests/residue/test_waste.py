"""Trials and reruns count as waste, in the summary, in `tessel why` and in `tessel cost`."""

import json
import re
import subprocess
from collections import Counter
from dataclasses import replace

import pytest

from tests.insight.test_why import await_limits
from tests.residue.test_asides import SOURCE
from tests.residue.test_private import LIBRARY
from tests.support.commands import tessel
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

START = """
import ctypes, os, sys, time
sys.path.append(os.path.abspath("site-packages"))
import mesh
from tessel import sync, task, untracked
model, go = ctypes.CDLL("./model.so"), untracked(os.path.abspath("go"))
looked = untracked(os.path.abspath("looked"))
def work(is_repeat):
    time.sleep(0.5)
    while is_repeat and not os.path.exists(go):
        time.sleep(0.01)
def is_trial():
    return os.path.samestat(os.fstat(2), os.stat(os.devnull))
@task
def with_a_library(member):
    work(is_trial())
    return mesh.grid()
@task
def with_a_model(member):
    work(is_trial())
    return model.is_static(member, 0)
@task
def with_a_file(member):
    work(member and os.path.exists("made"))
    if member:
        open(looked, "w").close()
    while not os.path.exists(looked):
        time.sleep(0.01)
    return member or open("made", "w").close()
"""
CAUSES = {"with_a_library": "trials", "with_a_model": "trials", "with_a_file": "reruns"}


@pytest.mark.parametrize("name", CAUSES)
def test_a_second_run_is_named_and_counted(name, tmp_path, monkeypatch):
    monkeypatch.setenv("TESSEL_HOME", str(tmp_path / "home"))
    script = f"{START}sync([{name}(member) for member in range(2)])\n"
    folder, cause, line = tmp_path / "work", CAUSES[name], script.count("\n") - 1
    write_files(folder, {SCRIPT: script, "model.c": SOURCE, "site-packages/mesh.py": LIBRARY})
    subprocess.run(["cc", "-shared", "-fPIC", "model.c", "-o", "model.so"], cwd=folder, check=True)

    def has_cost_most(limits):
        return any(each["cause"] == cause and each["overall"] > 0.5 for each in limits)

    with EMBEDDED.start(folder, env={"TESSEL_SLOTS": "4", "TESSEL_PROGRESS": "plain"}) as running:
        limits = await_limits(running, has_cost_most)["insight"]["limits"]
        shown = "1 on trial" if cause == "trials" else "tessel: after"
        running.wait_for(lambda: shown in running.stderr, "a line of progress")
        (folder / "go").touch()
        outcome = running.finish()
    assert [e["site"] for e in limits if e["cause"] == cause] == [f"{folder / SCRIPT}:{line}"]
    assert re.search(rf"{SCRIPT}:{line}: calls of {name}\(\) run .*\d+% of", outcome.stderr)
    assert ("stateless=True" in outcome.stderr) == (cause == "trials"), str(outcome)
    cost = json.loads(tessel("cost", "--json", folder / SCRIPT))
    assert cost["calls"] == 2 and cost["lost_core_hours"] * 3600 >= 0.5


STAGES = """
import os, sys
sys.path.append(os.path.abspath("site-packages"))
import mesh
from tessel import task
@task
def simulate(member):
    return member * mesh.grid()
@task
def analyse(values):
    return sum(values) * mesh.grid() + {}
print(analyse([simulate(member) for member in range(3)]))
"""


def test_a_dry_run_foretells_the_trials_that_a_trace_then_shows(cluster, tmp_path):
    def trials(edit):
        write_files(tmp_path, {SCRIPT: STAGES.format(edit), "site-packages/mesh.py": LIBRARY})
        forecast = runner.run(tmp_path, options=["--reuse", "--dry-run"])
        outcome = runner.run(tmp_path, options=["--reuse", "--trace", str(trace)])
        assert forecast.status == outcome.status == 0, f"{forecast}{outcome}"
        events = json.loads(trace.read_text())["traceEvents"]
        tried = [each["name"] for each in events if each.get("cat") == "trial"]
        return re.findall(r"(\d) skipped calls? may run again", forecast.stdout), Counter(tried)

    runner, trace = replace(cluster.runner, reports=False), tmp_path.with_suffix(".json")
    foretold, tried = trials(0)
    assert not foretold and tried.keys() == {"analyse", "simulate"}
    assert trials(0) == ([], {})
    foretold, tried = trials(1)
    assert foretold == ["2"] and tried["simulate"] == 2
