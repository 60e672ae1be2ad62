"""A copy of a cluster's directory, started beside the original, harms neither."""

import shutil

from tessel.launch import processes
from tessel.net.cluster import Cluster
from tests.cluster.heads import members, refusal
from tests.support.clusters import running_cluster
from tests.support.commands import tessel


def test_three_heads_refuse_the_originals_ports(etcd, tmp_path):
    with running_cluster(tmp_path / "c", slots=1, options=["--heads", "3"]) as cluster:
        cluster.down()
        backup = shutil.copytree(cluster.folder, tmp_path / "backup")
        files = [file for file in backup.glob("data/head*/etcd/**/*") if file.is_file()]
        times = [file.stat().st_mtime_ns for file in files]
        cluster.up()
        try:
            assert "a copy of this cluster" in refusal("up", "--cluster", backup)
        finally:
            tessel("down", "--cluster", backup)
        assert [file.stat().st_mtime_ns for file in files] == times


def test_a_copy_made_while_it_runs_has_its_own_members_and_local_folders(tmp_path):
    local = tmp_path / "local"
    with running_cluster(tmp_path / "c", slots=1, options=["--local", local]) as cluster:
        before, folders = members(cluster), set(local.iterdir())
        shutil.copytree(cluster.folder, tmp_path / "copy")
        with running_cluster(tmp_path / "copy", slots=1) as copy:
            assert all("/copy/" in one["data_dir"] for one in members(copy).values())
            assert folders < set(local.iterdir())
        assert [one["pid"] for one in members(cluster).values()] == [
            one["pid"] for one in before.values()
        ]


def test_only_the_address_of_a_head_that_runs_from_the_directory_is_kept(tmp_path):
    with running_cluster(tmp_path / "c", slots=1) as cluster:
        copy = shutil.copytree(cluster.folder, tmp_path / "copy")
        for folder in cluster.folder, copy:
            processes.drop_stale_addresses(Cluster(folder))
        assert (cluster.folder / "addresses/head0").exists()
        assert not (copy / "addresses/head0").exists()
