"""Real libraries, unmodified, as task arguments and as readers and writers of files."""

from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.support.cases import Case, check_case, runs_of
from tests.support.scripts import SCRIPT


@pytest.mark.parametrize(("case", "way"), runs_of(Path(__file__).with_name("cases")))
def test_script_matches_the_oracle(case, way, tmp_path, request):
    for library in "mpmath", "networkx", "sympy", "torch":  # From `scripts/install-large`.
        if library in case.files[SCRIPT] and not find_spec(library):
            pytest.skip(f"{library} is not installed")
    check_case(case, way, tmp_path, request)


LOADED_IN_A_TASK = """
import numpy as np, xarray as xr, tessel
@tessel.task
def warmest(field):
    return float(field.load().max())
field = xr.DataArray(np.arange(6.0)).chunk(2)
print(warmest(field), field.chunks)
"""


def test_a_tasks_load_reaches_the_script(tmp_path, request):
    pytest.importorskip("dask")
    check_case(Case("loaded", {SCRIPT: LOADED_IN_A_TASK}), "embedded", tmp_path, request)
