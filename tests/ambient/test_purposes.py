"""Telling a library's settings from what it makes for itself."""

import sys
import types

from tessel.ambient.installed import places, purposes
from tessel.ambient.installed.inventory import STEPPED, Change


def test_a_set_of_threads_that_also_grew_during_an_import_is_no_setting(monkeypatch):
    monkeypatch.setitem(sys.modules, "pools", library := types.ModuleType("pools"))
    library.threads = {object()}
    path = "pools", "threads", places.WHOLE
    change = Change(path, library.threads, STEPPED, set(library.threads), path)
    assert not purposes.is_setting(change, {})
