"""Telling a library's settings from what it makes for itself."""

import sys
import types

import psutil
import pytest

from tessel.ambient.installed import places, purposes
from tessel.ambient.installed.inventory import STEPPED, Change


def test_a_set_of_threads_that_also_grew_during_an_import_is_no_setting(monkeypatch):
    monkeypatch.setitem(sys.modules, "pools", library := types.ModuleType("pools"))
    library.threads = {object()}
    path = "pools", "threads", places.WHOLE
    change = Change(path, library.threads, STEPPED, set(library.threads), path)
    assert not purposes.is_setting(change, {})


@pytest.mark.parametrize(
    ("old", "new", "is_setting"),
    [
        ("psutil.Process", psutil.Process, False),
        (psutil.cpu_times(), psutil.Process, False),  # An object that stood in for it.
        ("psutil.Process", psutil.Popen, True),
        (psutil.Popen, psutil.Process, True),
    ],
)
def test_an_import_that_was_put_off_is_no_setting(old, new, is_setting, monkeypatch):
    monkeypatch.setitem(sys.modules, "pools", library := types.ModuleType("pools"))
    library.Process, path = new, ("pools", "Process")
    change = Change(path, vars(library), old, new, path)
    assert purposes.is_setting(change, {}) == is_setting
