"""A path's content as bytes."""

import os

import pytest

from tessel.trees import tree
from tests.support.scripts import read_files, write_files


def packed(path):
    return b"".join(tree.Packed(str(path)))


@pytest.fixture
def folder(tmp_path):
    folder = tmp_path / "source"
    large = bytes(range(256)) * 5000
    write_files(folder, {"a/b/text": "x", "a/large": large, "ab": "", os.fsdecode(b"\xff"): "y"})
    (folder / "empty").mkdir(0o700)
    (folder / "link").symlink_to("a/nowhere")
    (folder / "a/b/text").chmod(0o751)
    (folder / "a/b").chmod(0o555)
    return folder


def test_round_trip_keeps_permissions_and_links_and_gives_the_same_bytes(folder, tmp_path):
    tree.Tree(packed(folder)).extract(str(tmp_path / "copy"), time_ns=1)
    assert read_files(tmp_path / "copy") == read_files(folder)
    assert packed(tmp_path / "copy") == packed(folder)
    tree.remove(str(tmp_path / "copy"))
    assert os.listdir(tmp_path) == ["source"]


@pytest.mark.parametrize("part", ["/a", "/a/large", "/link", "/missing"])
def test_part_of_a_tree(part, folder, tmp_path):
    tree.Tree(packed(folder)).extract(str(tmp_path / "part"), part)
    assert packed(tmp_path / "part") == packed(f"{folder}{part}")


def test_parts_of_trees_with_one_listing_keep_their_own_contents(tmp_path):
    for text in "one", "two":
        write_files(tmp_path / text, {"a": "first", "b": text})
        tree.Tree(packed(tmp_path / text)).extract(str(tmp_path / f"{text}.txt"), "/b")
        assert (tmp_path / f"{text}.txt").read_text() == text


@pytest.mark.parametrize("part", ["", "/link", "/a/b/text", "/linked", "/link/x", "/link/x/y"])
def test_only_what_lies_under_a_link_hides_behind_it(part, folder):
    assert tree.Tree(packed(folder)).hides_behind_link(part) == part.startswith("/link/")


def test_large_file_becomes_its_own_packed_bytes(folder):
    expected = packed(folder / "a/large")
    assert not tree.Packed(str(folder)).complete_in_place()
    assert tree.Packed(str(folder / "a/large")).complete_in_place()
    assert (folder / "a/large").read_bytes() == expected


def test_pipe_is_refused_by_name(folder):
    os.mkfifo(folder / "queue")
    with pytest.raises(ValueError, match="queue is a pipe"):
        packed(folder)


def test_unknown_format_is_refused(folder):
    with pytest.raises(ValueError, match="format 9"):
        tree.Tree(packed(folder)[:-1] + b"\x09")
