"""A NaN has the same name in every run, so records that hold one are taken, and fit new calls."""

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, sys, tessel

    GAP = float("nan")

    @tessel.task
    def step(history, own):
        os.write(2, b"<ran>")
        return [*history, history[-1], GAP, own, float("nan")]

    own = float("nan")
    early = step(step([own], own), own)
    late = tessel.sync(step(tessel.sync(early)[:], own))
    if True:
        sys.exit(3)
    rows = [*late, *tessel.sync(step(early, own))]
    print(len(set(rows)), rows.count(GAP), rows.count(own))
"""


def test_a_resume_keeps_them_apart_and_together(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE})
    assert cluster.runner.run(tmp_path).status == 3
    write_files(tmp_path, {SCRIPT: SOURCE.replace("if True", "if False")})
    run = cluster.runner.run(tmp_path)
    assert (run.stdout, run.stderr.count("<ran>")) == ("6 6 10\n", 1), str(run)
