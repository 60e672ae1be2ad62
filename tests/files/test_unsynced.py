"""A published file is made durable under whatever name it has by then."""

import os
from types import SimpleNamespace

import pytest

from tessel.paths import placing


@pytest.mark.parametrize("change", ["none", "renamed", "renamed and made again"])
def test_a_file_that_has_lost_its_name_is_synced(change, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(placing, "sync_path", synced.append)
    monkeypatch.setattr(placing, "sync_file_system", lambda _: synced.append("all"))
    (draft := tmp_path / "draft").touch()
    unsynced = placing.Unsynced()
    unsynced.add(str(draft), [placing.Layer("", SimpleNamespace(items=[("", 0, 0)]), None)])
    if change != "none":
        os.rename(draft, tmp_path / "final")
    if "again" in change:
        draft.touch()
    unsynced.flush()
    assert set(synced) == ({str(tmp_path), str(draft)} if change == "none" else {"all"})
