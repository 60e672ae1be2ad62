"""A module that moves keeps the name by which earlier releases stored its functions and classes."""

import pytest

from tessel.values.decoder import _import
from tessel.values.modules import find_import


@pytest.mark.parametrize(
    "name",
    [
        ("tessel.script.layout", "assemble"),
        ("tessel.script.gating.gate", "_remove_temporary"),
        ("tessel.script.gating.loader", "Loader"),
        ("tessel.script.modes", "Mode"),
        ("tessel.script.failures", "TaskCrashed"),
        ("tessel.values.recorder", "start"),
    ],
)
def test_a_stored_name_is_read_and_written_as_before(name):
    assert find_import(_import(*name)) == name
