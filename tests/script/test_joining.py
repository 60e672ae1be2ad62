"""Calls whose copies are joined stay parallel, and are joined alike after a fault."""

import textwrap

import pytest

from tests.residue.test_faults import Study
from tests.support.cases import with_imports
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

ENSEMBLE = """
import os, pickle, sys, time
from tessel import ReadWrite, sync, task, untracked
notes = untracked(sys.argv[1])
@task
def build(params, member):
    return dict(params=params, member=member)
@task
def step(model: ReadWrite[dict], params):
    with open(f"{{notes}}/runs", "a") as file:
        print(model["member"], os.getpid(), file=file)
    while model["member"] == 12 and not os.path.exists(f"{{notes}}/go"):
        time.sleep(0.01)
    model["size"] = len(pickle.dumps([model["params"], params]))
    return model["size"]
@task
def gather(models):
    return len({{id(model["params"]) for model in models}})
params = [[1.5], [2.5]]
models = [build(params, member) for member in range(15)]
sizes = [step(model, {routine}) for member, model in enumerate(models)]
sync(sizes[:12])
open(f"{{notes}}/synced", "w").close()
print(sizes, gather(models))
"""
FRAMES = """
import os, sys, time, pandas
from tessel import sync, task, untracked
notes = untracked(sys.argv[1])
@task
def extend(frame, member):
    with open(f"{{notes}}/runs", "a") as file:
        print(member, os.getpid(), file=file)
    while member == 12 and not os.path.exists(f"{{notes}}/go"):
        time.sleep(0.01)
    return frame.assign(c=member)
frame = pandas.DataFrame(dict(a=[1.0, 2.0], b=[3.0, 4.0], n=[5, 6]))
b, n, results = frame["b"].values, frame["n"].values, []
for member in range(15):
    results.append(extend(frame, member))
    frame.loc[0, "a"] = member
    if member == 11:
        sync(results)
open(f"{{notes}}/synced", "w").close()
frame.loc[0, "n"] = 9
print(b, n, sync(results))
"""
MIXED = "params if member % 3 else [[1.5], [2.5]]"


def test_members_run_once_and_do_not_wait_for_each_other(cluster, tmp_path):
    study = Study(tmp_path, "params", ENSEMBLE.replace("== 12", "== 0"))
    with study.start(cluster) as running:
        running.wait_for((study.notes / "runs").exists, "a member")
        running.wait_for(lambda: len(study.runs()) > 1, "a member beside the first")
        study.finish(running)
    assert sorted(member for member, _ in study.runs()) == [*range(15)]


def test_members_that_return_columns_run_once_and_side_by_side(cluster, tmp_path):
    source = (
        ENSEMBLE.replace("== 12", "== 0")
        .replace("import os,", "import pandas, os,")
        .replace("[[1.5], [2.5]]", 'pandas.DataFrame({{"a": [1.5]}})')
        .replace("params=params", "params=None")
        .replace(
            'return model["size"]', 'return params.a if model["member"] % 2 else params.a.values'
        )
    )
    study = Study(tmp_path, "params", source)
    with study.start(cluster) as running:
        running.wait_for((study.notes / "runs").exists, "a member")
        running.wait_for(lambda: len(study.runs()) > 2, "two members beside the first")
        study.finish(running)
    assert sorted(member for member, _ in study.runs()) == [*range(15)]


def test_a_resume_keeps_calls_that_had_to_run_again(cluster, tmp_path):
    study = Study(tmp_path, MIXED, ENSEMBLE)
    with study.start(cluster) as running:
        study.hold(running)
        running.kill()
    before = len(study.runs())
    with study.start(cluster) as running:
        stderr = study.finish(running)
    assert min(member for member, _ in study.runs()[before:]) >= 12, stderr


def test_calls_that_lose_their_node_are_joined_alike(tmp_path):
    study = Study(tmp_path, MIXED, ENSEMBLE)
    with running_cluster(tmp_path / "cluster", nodes=3) as cluster, study.start(cluster) as running:
        study.hold(running)
        study.kill_node(cluster)
        study.finish(running)


def test_writes_pass_a_running_call_and_miss_an_array_though_a_node_is_lost(tmp_path):
    study = Study(tmp_path, "", FRAMES)
    with running_cluster(tmp_path / "cluster", nodes=3) as cluster, study.start(cluster) as running:
        study.hold(running)
        study.kill_node(cluster)
        study.finish(running)


@pytest.mark.usefixtures("one_go")
def test_a_call_that_never_runs_is_not_refused_for_its_copies(cluster, tmp_path):
    source = """
        build, use = task(lambda params: [params]), task(lambda *arguments: 1)
        params = [1]
        result = use(build(params), params, task(lambda: 1 / 0)())
        try:
            sync(result)
        except ZeroDivisionError:
            print(use(build(params), params))
    """
    write_files(tmp_path, {SCRIPT: with_imports(textwrap.dedent(source))})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "1\n"), str(outcome)
