"""Tessel acts as soon as NumPy is loaded, and one of its own modules may be what loads it."""

import pytest

from tests.support.scripts import SCRIPT, write_files

LINES = """
import sys
import tessel
print("numpy" in sys.modules)
from tessel.values import {}
print("numpy" in sys.modules)
"""


@pytest.mark.parametrize("module", ["codec", "compare", "encoder", "members", "pages"])
def test_a_module_that_is_loaded_late_may_be_the_first_to_need_numpy(module, cluster, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: LINES.format(module)})
    done = cluster.runner.run(work)
    assert done.stdout == "False\nTrue\n", str(done)
