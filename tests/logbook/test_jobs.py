"""`tessel jobs`, while the cluster is down."""

from tests.logbook.desk import Desk
from tests.support.clusters import running_cluster
from tests.support.scripts import EMBEDDED

SCRIPT = """
    import sys, tessel

    @tessel.task
    def invert(number):
        return 1 / number

    for word in "2", "1", sys.argv[1]:
        print(invert(int(word)))
"""


def rows(jobs):
    keys = "id", "state", "done", "submitted", "failed", "folder", "epoch"
    return {job["name"].split()[-1]: [job[key] for key in keys] for job in jobs}


def test_between_allocations_the_jobs_are_those_that_the_heads_last_listed(tmp_path):
    with running_cluster(tmp_path / "basin") as cluster:
        desk = Desk(tmp_path, cluster.runner)
        desk.write(SCRIPT)
        desk.run(args=["0"], status=1)
        desk.run("--fresh", args=["0"], status=1)
        desk.run(args=["00"], status=1)
        desk.jobs_at_rest()
        desk.ask("discard", "script.py 00")
        desk.run(args=["3"])
        desk.run("--reuse", args=["4"])
        listed = rows(desk.jobs_at_rest())
    assert {name: row[1:5] for name, row in listed.items()} == {
        "0": ["stopped", 2, 3, 1],
        "4": ["kept", 3, 3, 0],
    }
    assert rows(desk.json("jobs")) == listed
    assert "2/3" in desk.ask("jobs") and "from your logbooks" in desk.said
    assert desk.json("failed", listed["0"][0][:8])[0]["call"] == "invert(number=0)"

    own, desk.env["TESSEL_HOME"] = str(desk.home), str(tmp_path / "another's")
    assert "no head can list the jobs" in desk.refusal("jobs")
    desk.runner, desk.env["TESSEL_HOME"] = EMBEDDED, own
    desk.ask("jobs")
    assert f"for 2 jobs of yours elsewhere, add --cluster {cluster.folder}" in desk.said
