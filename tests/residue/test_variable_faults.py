"""The variables that tasks set outlive the nodes and runs in which they did."""

import pytest

from tests.residue.test_faults import Study
from tests.support.clusters import running_cluster
from tests.support.scripts import ORACLE, SCRIPT, write_files

ENSEMBLE = """
import os, subprocess, sys, time
from tessel import sync, task, untracked
sys.path.append(os.path.abspath("../site-packages"))
notes = untracked(sys.argv[1])
@task
def choose(case):
    os.environ["CASE"] = case
    return len(case) + 1
@task
def run(member):
    with open(f"{{notes}}/runs", "a") as file:
        print(member, os.getpid(), file=file)
    while member == 12 and not os.path.exists(f"{{notes}}/go"):
        time.sleep(0.01)
    {routine}
    return member, subprocess.getoutput("echo $CASE $SEEN")
results = []
for first, case in (0, "low"), (5, "middle"), (10, "high"):
    choose(case)
    results += [run(member) for member in range(first, first + 5)]
sync(results[:12])
open(f"{{notes}}/synced", "w").close()
print(sync(results), os.environ["CASE"], os.getenv("SEEN"))
"""
STATEMENTS = {"reads": "pass", "adds": 'os.environ["SEEN"] = os.getenv("SEEN", "") + str(member)'}
STATEMENTS["imports"] = 'member % 4 == 2 and __import__("solver")'
SOLVER = 'import os\nos.environ["SEEN"] = os.getenv("SEEN", "") + "once"\n'


@pytest.fixture(params=STATEMENTS)
def study(request, tmp_path):
    write_files(tmp_path / "site-packages", {"solver.py": SOLVER})
    return Study(tmp_path, STATEMENTS[request.param], ENSEMBLE)


def test_a_resume_finds_what_done_calls_set(study, cluster):
    with study.start(cluster) as running:
        study.hold(running)
        running.kill()
    before = len(study.runs())
    with study.start(cluster) as running:
        stderr = study.finish(running)
    assert min(member for member, _ in study.runs()[before:]) >= 12, stderr


def test_a_call_that_loses_its_node_finds_them_again(study, tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=3) as cluster, study.start(cluster) as running:
        study.hold(running)
        study.kill_node(cluster)
        study.finish(running)


def test_reuse_runs_the_calls_that_now_find_another_value(study, cluster):
    def members_run():
        expected = ORACLE.run(study.folder, args=[study.notes]).stdout
        before = len(study.runs())
        outcome = cluster.runner.run(study.folder, args=[study.notes], options=["--reuse"])
        assert (outcome.status, outcome.stdout) == (0, expected), str(outcome)
        print(outcome.stderr)
        return {member for member, _ in study.runs()[before:]}

    (study.notes / "go").touch()
    assert members_run() == set(range(15))
    assert members_run() == set()
    script = study.folder / SCRIPT
    script.write_text(script.read_text().replace("middle", "other"))
    assert members_run() == set(range(5, 10))
    script.write_text(script.read_text().replace("    choose(case)", "    first and choose(case)"))
    assert members_run() == set(range(5))
