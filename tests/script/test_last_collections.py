"""The exit skips its garbage collections only where nobody could tell."""

import sys

import pytest

from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

START = """
import gc, os, sys
sys.path.append(os.path.abspath("site-packages"))
import keeper, netCDF4
from tessel import task
print(task(abs)(-1), flush=True)
gc.disable()
class Ring:
    def __init__(self, *held):
        self.own, self.held = self, held
"""
KEEPER = """
import os
class Loud:
    def __del__(self, write=os.write):
        write(1, b"gone")
def turns(write=os.write):
    try:
        yield
    finally:
        write(1, b"closed")
"""
DATASET = """
data = netCDF4.Dataset("out.nc", "w", format="NETCDF3_CLASSIC", {})
data.createDimension("time", None)
data.createVariable("x", "f8", "time")[:] = [1.0, 2.0]
"""
TRACKER = """
from joblib.externals.loky.backend.resource_tracker import ResourceTracker
ring = Ring(ResourceTracker())
ring.held[0]._pid, ring.held[0]._stop = 0, lambda write=os.write, **_: write(1, b"stopped")
"""
ENDINGS = {
    "a-librarys-finalizer": "ring = Ring(keeper.Loud())",
    "a-dataset": DATASET.format(""),
    "a-dataset-in-memory": DATASET.format("diskless=True, persist=True"),
    "a-started-tracker": TRACKER,
    "a-generator": "ring = Ring(keeper.turns()); next(ring.held[0])",
}


@pytest.mark.parametrize("name", ENDINGS)
def test_what_a_cycle_holds_is_finished(name, cluster, tmp_path):
    files = {SCRIPT: START + ENDINGS[name], "site-packages/keeper.py": KEEPER}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


@pytest.mark.parametrize(
    "use",
    ["", "import joblib", "import numba; numba.njit(lambda: 1)()"],
    ids=["plain", "joblib", "numba"],
)
def test_a_usual_script_has_none(cluster, tmp_path, use):
    if "numba" in use and sys.version_info >= (3, 12):
        pytest.skip("every generator has a handler there, so Numba's keep the collections")
    script = f"""
        import gc, os, sys
        {use}
        from tessel import task
        print(task(abs)(-1))
        gc.callbacks.append(
            lambda *_, write=os.write, is_late=sys.is_finalizing, live=gc.get_objects:
            is_late() and len(live()) > 10_000 and write(2, b"collected")
        )
    """
    write_files(tmp_path, {SCRIPT: script})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == "1\n" and "collected" not in outcome.stderr, str(outcome)
