# An HDF5 or netCDF output that was still open was incomplete

**Found by** a model-run reading of the worker.

**How it showed.** A library's global held a task's output open, as PyTables does with any file. It was unreadable.

**Cause.** These libraries write their metadata as they close, which line by line happens at the exit.

**Fix.** Files of h5py, netCDF4, h5netcdf, PyTables and SciPy that are open for writing at a task's end are closed if
they are declared, and flushed otherwise.

**Test.** `tests/files/test_late_writers.py`. PyTables and h5netcdf were tried once, and have no test.

**Cost.** A search of the heap for each of these libraries, only while an output is open. A file that compiled code
opened through the C library is still missed.
