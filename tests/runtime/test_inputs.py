"""A node's workers share one check of a huge input."""

import os

import pytest

from tessel.protocol.work import LARGE_BYTES, Body
from tessel.store.parts import checksum
from tessel.worker import storage

DATA = os.urandom(LARGE_BYTES)


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "_COSTLY_BYTES", len(DATA))
    monkeypatch.setattr(storage, "_TRUST_SECONDS", 3600)
    (tmp_path / "extent").write_bytes(DATA)
    return tmp_path / "extent"


def read(path):
    body = Body([], [], {}, {1: (0, 0, len(DATA), checksum(DATA))}, 0)
    return storage.Inputs(body, [(str(path), 0)]).read(1)


def test_a_second_reader_neither_checks_again_nor_waits_for_the_first(path, monkeypatch):
    first = read(path)
    monkeypatch.setattr(storage, "checksum", None)
    assert read(path) == first == DATA


def test_damage_just_after_a_check_is_found(path):
    read(path)
    with path.open("r+b") as file:
        file.write(b"damage")
    with pytest.raises(storage.CorruptInput):
        read(path)


def test_a_check_does_not_count_for_ever(path, monkeypatch):
    read(path)
    monkeypatch.setattr(storage, "_TRUST_SECONDS", 0)
    monkeypatch.setattr(storage, "checksum", lambda view: 0)
    with pytest.raises(storage.CorruptInput):
        read(path)
