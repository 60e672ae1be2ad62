"""Commands wait for a head that is alive, and whose disk is slow."""

import json

from tessel.net.cluster import Cluster
from tests.cluster.heads import with_client
from tests.support.clusters import running_cluster
from tests.support.commands import tessel
from tests.support.scripts import write_files

SLOW_DISK = """
    import os, sys, time

    if "tessel.cli.members" in sys.orig_argv:
        from tessel.records.sqlite import SqliteStore

        def transact(store, batch, at_full_speed=SqliteStore._transact):
            time.sleep(1.5 * os.path.exists(os.path.dirname(__file__) + "/slow"))
            return at_full_speed(store, batch)

        SqliteStore._transact = transact
"""


def test_jobs_are_listed_though_every_request_to_the_records_is_slow(tmp_path, monkeypatch):
    write_files(tmp_path / "disk", {"sitecustomize.py": SLOW_DISK})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "disk"))
    with running_cluster(tmp_path / "cluster", slots=1) as cluster:
        with_client(Cluster(cluster.folder), lambda heads: heads.open_job("job", "ann", False))
        (tmp_path / "disk/slow").touch()
        jobs = json.loads(tessel("jobs", "--json", "--cluster", cluster.folder))
        (tmp_path / "disk/slow").unlink()
    assert [job["name"] for job in jobs] == ["job"]
