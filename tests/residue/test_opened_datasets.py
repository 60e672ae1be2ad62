"""Datasets that the script opens in its loop, and passes to tasks."""

import importlib.util

import numpy as np
import pytest
import xarray as xr

from tessel.objects.sharing.forms import Forms
from tessel.values import hooks
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

OPEN_IN_A_LOOP = """
import os, sys
import xarray as xr
from tessel import sync, task
@task
def total(field):
    return float(field.sum())
for at in range(4):
    xr.Dataset({"x": ("site", [at, 1.0])}).to_netcdf(f"{at}.nc")
print([total(xr.open_dataset(f"{at}.nc").x.values) for at in range(4)])
fields = (xr.open_dataset(f"{at}.nc") for at in range(4))
print(sync([total(each.x) for each in fields]), flush=True)
if sys.stdin.read():
    os.kill(os.getpid(), 9)
"""


def test_reuse_knows_the_calls_again(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: OPEN_IN_A_LOOP})
    for skipped in 0, 8:
        outcome = cluster.runner.run(tmp_path, options=["--reuse"])
        assert (outcome.status, outcome.report["skipped"]) == (0, skipped), str(outcome)


def test_a_resume_knows_the_calls_again(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: OPEN_IN_A_LOOP})
    killed, outcome = cluster.runner.run(tmp_path, stdin="kill"), cluster.runner.run(tmp_path)
    assert killed.status and killed.stdout == outcome.stdout, str(killed)
    assert (outcome.status, outcome.report["skipped"]) == (0, 8), str(outcome)


class Chunked(np.ndarray):
    """xarray takes it for one of Dask's arrays."""

    def __dask_graph__(self):
        return {}


@pytest.mark.parametrize("kind", ["object", "variable", "variable-being-made"])
def test_an_object_at_a_freed_variables_address_is_left_alone(kind, monkeypatch):
    def chunked():
        variable = xr.Variable("x", [1.0])
        variable._data = np.ones(1).view(Chunked)
        return variable

    monkeypatch.setattr(hooks, "catch_up_forms", hooks.catch_up_forms)
    monkeypatch.setattr("tessel.objects.sharing.forms._Watch.install", lambda *_: None)
    forms, read = Forms(None, None), chunked()
    forms.note_call(1, type("Site", (), {"function": chunked}), [read], 0)
    makers = {"object": object, "variable": chunked}
    later = makers.get(kind, lambda: object.__new__(xr.Variable))()
    forms._latest[id(later)] = forms._latest.pop(id(read))
    del read
    assert not hooks.catch_up_forms([later])
    assert not forms._latest


@pytest.mark.skipif(not importlib.util.find_spec("dask"), reason="needs the group `bench`")
def test_chunked_datasets_are_freed_while_their_calls_run(cluster, tmp_path):
    script = """
        import numpy as np, xarray as xr
        from tessel import task
        @task
        def mean(tas):
            return float(tas.mean().compute(scheduler="synchronous"))
        xr.Dataset({"tas": ("time", np.arange(10.0))}).to_netcdf("in.nc")
        print([mean(xr.open_dataset("in.nc", chunks={}).tas) for _ in range(24)])
        """
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: script}))
