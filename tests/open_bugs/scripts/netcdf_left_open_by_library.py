"""A library's global still holds a task's HDF5 output open when the task ends."""

import weakref

import h5py

from tessel import WriteFile, task


@task
def save(out: WriteFile):
    file = h5py.File(out, "w")
    file.create_dataset("tas", data=[287.0], track_times=False)
    weakref.finalize(h5py, file.close)


save("out.h5")
with h5py.File("out.h5") as file:
    print(file["tas"][0])
