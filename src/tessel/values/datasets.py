"""HDF5 and netCDF files that a task has left open, whose libraries hold data back."""

import os
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from tessel.values.finalizers import instances

_Finder = Callable[[Any], int | None]  #: Gives a file's descriptor.


def finish(written: Mapping[str, int], to_close: Collection[int]) -> None:
    """Flush the files that are `written`, or close them. It has their descriptors by path."""
    for file, descriptor_of in _open_files(written) if written else ():
        try:
            descriptor = descriptor_of(file)
        except Exception:  # It is closed, or is in memory. Each library has its own error for that.
            continue
        with suppress(OSError, RuntimeError):  # The view notes a refused write.
            if descriptor in written.values():
                _close(file) if descriptor in to_close else file.flush()


def _open_files(written: Mapping[str, int]) -> Iterator[tuple[Any, _Finder]]:
    """Outermost first."""
    classes: list[tuple[str, str, _Finder]] = [
        ("scipy.io", "netcdf_file", lambda file: file.fp.fileno()),
        ("tables", "File", lambda file: file.fileno() if file.isopen else None),
        ("h5netcdf", "File", lambda file: _of_hdf5(file._h5file)),
        ("netCDF4", "Dataset", partial(_of_netcdf, written)),
    ]
    for module, name, descriptor_of in classes:
        yield from ((file, descriptor_of) for file in instances(module, name))
    if h5py := sys.modules.get("h5py"):  # A dataset alone keeps its file open.
        kinds = h5py.h5f.OBJ_FILE | h5py.h5f.OBJ_GROUP | h5py.h5f.OBJ_DATASET
        for each in h5py.h5f.get_obj_ids(types=kinds):
            if each.valid:
                yield h5py.File(h5py.h5i.get_file_id(each)), _of_hdf5


def _of_hdf5(file: Any) -> int | None:
    return file.id.get_vfd_handle() if file.driver == "sec2" else None


def _of_netcdf(written: Mapping[str, int], file: Any) -> int | None:
    """A look at any other file would count as the task's."""
    if file.isopen() and os.path.basename(file.filepath()) in map(os.path.basename, written):
        return written.get(os.path.realpath(file.filepath()))
    return None


def _close(file: Any) -> None:
    """xarray must not close it again, for its number may by then be another file's."""
    cache = getattr(sys.modules.get("xarray.backends.file_manager"), "FILE_CACHE", {})
    for key in [key for key in list(cache) if cache[key] is file]:
        del cache[key]
    file.close()
