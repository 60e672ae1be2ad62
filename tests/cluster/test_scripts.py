"""Real scripts, while their cluster is steered."""

import contextlib
import json
import shutil

import pytest

from tests.cluster.heads import kill, members, refusal
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until

# It stores 40 outputs, waits for a file to appear, and then needs them all. They differ on every
# attempt, so none that is lost can be made again.
SCRIPT = """
import os, sys, time, zlib
import tessel

@tessel.task
def make(number):
    time.sleep(0.02)
    content = os.urandom(200_000)
    return content, zlib.crc32(content)

@tessel.task
def intact(made):
    return zlib.crc32(made[0]) == made[1]

outputs = [make(number) for number in range(40)]
tessel.barrier()
print("stored", file=sys.stderr)
while not os.path.exists("go"):
    time.sleep(0.02)
print(sum(tessel.sync([intact(output) for output in outputs])))
"""


@contextlib.contextmanager
def paused_script(cluster, folder):
    (folder / "script.py").write_text(SCRIPT)
    words = ["--cluster", cluster.folder, "--job", "held", "--report", "report.json", "script.py"]
    with Command([TESSEL, "run", *words], folder=folder) as script:
        script.wait_for(lambda: "stored" in script.stderr, "the outputs to be stored")
        yield script


def assert_finishes(script, folder, skipped):
    (folder / "go").touch()
    assert (script.wait(), script.stdout) == (0, "40\n"), str(script)
    assert json.loads((folder / "report.json").read_text())["skipped"] == skipped


def stored_bytes(cluster):
    return sum(node["stored_bytes"] for node in cluster.status()["nodes"])


@pytest.mark.parametrize("master", ["running", "killed"])
def test_all_of_a_jobs_nodes_can_be_drained(tmp_path, master):
    with running_cluster(tmp_path / "c") as cluster, paused_script(cluster, tmp_path) as script:
        if master == "killed":
            script.kill()
        tessel("up", "--cluster", cluster.folder, "--nodes", 4)
        for name in "node0", "node1":
            data_dir = members(cluster)[name]["data_dir"]
            tessel("drain", "--cluster", cluster.folder, name)
            shutil.rmtree(data_dir)
        if master == "running":
            assert_finishes(script, tmp_path, skipped=0)
        else:
            with paused_script(cluster, tmp_path) as resumed:
                assert_finishes(resumed, tmp_path, skipped=40)


def test_a_cancelled_job_resumes_and_a_discarded_one_frees_its_data(tmp_path):
    with running_cluster(tmp_path / "c") as cluster:
        where = "--cluster", cluster.folder
        ids = set()
        for _ in range(2):
            with paused_script(cluster, tmp_path) as script:
                assert "tessel cancel" in refusal("discard", *where, "held")
                tessel("cancel", *where, "held")
                (tmp_path / "go").touch()  # It stops when it next needs the cluster.
                assert script.wait() != 0
                (tmp_path / "go").unlink()
                assert "cancelled" in script.stderr
            ids.update(job["id"] for job in cluster.status()["jobs"])
        assert len(ids) == 1
        assert stored_bytes(cluster) >= 2 * 40 * 200_000
        tessel("discard", *where, "held")
        wait_until(lambda: not stored_bytes(cluster), "the data to go")


def test_a_script_outlives_every_member_of_a_cluster_with_etcd_and_tls(etcd, tmp_path):
    with (
        running_cluster(tmp_path / "c", options=["--heads", "3", "--tls"]) as cluster,
        paused_script(cluster, tmp_path) as script,
    ):
        for member in members(cluster).values():
            kill(member)
        cluster.up()
        assert_finishes(script, tmp_path, skipped=0)
        wait_until(lambda: not stored_bytes(cluster), "the data to go")
