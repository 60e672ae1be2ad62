"""A member deletes nothing in its data folder that Tessel did not make."""

from unittest.mock import Mock

import pytest

from tessel.head.main import run_head
from tessel.node.directory import DataDirectory
from tessel.system.errors import ClusterError
from tests.support.scripts import write_files


@pytest.mark.parametrize(
    "files",
    [["work/2026/only"], ["work/tmpabcd1234/only"], ["packs-1/job/mark", "work/2026/only"]],
    ids=["scratch", "temporary-name", "added-later"],
)
def test_a_node_refuses_the_users_work_folder(tmp_path, files):
    write_files(tmp_path, dict.fromkeys(files, "mine"))
    with pytest.raises(SystemExit, match="which Tessel did not make"):
        DataDirectory(tmp_path, 0)
    assert all((tmp_path / name).exists() for name in files)


def test_a_node_refuses_a_folder_whose_path_is_too_long_for_its_workers(tmp_path):
    with pytest.raises(SystemExit, match="is too long"):
        DataDirectory(tmp_path.joinpath(*["d" * 249] * 4), 0)


def test_a_node_clears_what_any_release_left(tmp_path):
    left = ["packs-1/job/mark", "work/tmp_bcd1234/setup", f"work/{'0a' * 16}-x_cd1234/0/files/a"]
    write_files(tmp_path, dict.fromkeys([*left, "work/held-0123456789abcdef"], ""))
    assert not any(DataDirectory(tmp_path, 0).work.iterdir())


@pytest.mark.parametrize(
    "files", [["etcd/only"], ["etcd/member/wal/0.wal"], ["head.lock", "etcd/only"]]
)
def test_a_head_refuses_the_users_etcd_folder_every_time(tmp_path, files):
    write_files(tmp_path, dict.fromkeys(files, "mine"))
    for _ in range(2):
        with pytest.raises(ClusterError, match="which Tessel did not make"):
            run_head(Mock(), Mock(), tmp_path)
    assert all((tmp_path / name).exists() for name in files)


def test_a_nodes_folders_are_private_in_one_that_is_not(tmp_path):
    tmp_path.chmod(0o755)
    DataDirectory(tmp_path, 0)
    assert [(tmp_path / name).stat().st_mode & 0o77 for name in ("work", "packs-1")] == [0, 0]
