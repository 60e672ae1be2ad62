"""A resume knows the script's own changes that its journal's seal did not see."""

import h5py
import netCDF4
import pytest

from tests.files.test_second_runs import Study

UPDATES = {
    "netcdf": 'data = netCDF4.Dataset("a.nc", "a")\ndata["v"][0] += len(read("balance"))',
    "hdf5": 'data = h5py.File("a.h5", "r+")\ndata["v"][0] += len(read("balance"))',
}


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


@pytest.mark.parametrize("kind", UPDATES)
def test_a_dataset_that_the_exit_closes_is_updated_once(kind, study):
    with netCDF4.Dataset(study.work / "a.nc", "w") as data:
        data.createDimension("t")
        data.createVariable("v", "i4", "t")[0] = 9
    with h5py.File(study.work / "a.h5", "w") as data:
        data["v"] = [9]
    lines = "import h5py, netCDF4\n" + UPDATES[kind]
    for _ in range(2):
        study.fail(lines)
    assert study.run(lines + '\nprint(data["v"][0])').stdout == "10\n"


def test_a_file_that_the_exit_closes_is_updated_once(study):
    lines = 'read("m/restart"); file = open("balance", "r+")\nfile.write(file.read() + "+")'
    study.fail(lines)
    study.run(lines)
    assert study.files()["balance"] == "00+"


def test_a_restart_file_that_was_moved_into_place_goes_back_after_a_kill_of_all(study):
    lines = """
@task
def leg(old: ReadFile, new: WriteFile):
    Path(new).write_text(Path(old).read_text() + "+")
for _ in range(3):
    leg("balance", "next")
    barrier()
    os.replace("next", "balance")
"""
    study.crash(lines)
    study.run(lines)
    assert study.files()["balance"] == "0+++"
