# Lazily opened data as arguments and results

`xr.open_dataset` and `zarr.open` give objects that hold a path, and read it later. In 0.2.0 a task
got whatever was at that path when it ran: four yearly means all came from the last year, and a
returned Zarr array read as zeros.

| Option | Verdict |
| --- | --- |
| Load the data when it is encoded | Always right, but a handle may stand for terabytes, and what it prints would change. |
| Declare the handle's path as a hidden `ReadFile` or `ReadWriteDir` | Copies archives that are read in place today, and puts in order the tasks that fill separate chunks. |
| **Treat its reads and writes as undeclared files** | Chosen. It needs no knowledge of the library, and was enough for Zarr. |

Four things were left, all in xarray (`values/handles.py`).

- An open handle outlives its file's name. A task's private files go when it ends, and a script may
  remove a file that it has open. `/proc/self/fd` shows both, and the handle then carries up to
  64 MiB of content, which it opens from memory. That also saves its readers a second run.
- A handle has a random id, and so have its locks. No call with one matched on a resume, and a worker
  that had the id open would have served the old file. The id is now left out.
- A read fills a cache in the object, so the check of read arguments compares it with a fresh copy.
  That ran after the task's files were gone, read zeros, and blamed the task. It now runs before.
- The netCDF library opens files in C, which the script's watcher cannot see. A handle that came
  from a task looks for its file in Python first.

A large file that a task's open handle names, and that is then replaced, is read as the new one.

## Strings in pickles

Line by line, `return {"units": "kelvin"}` gives one string object in every result, and a pickle
stores it once. Decoded results had a copy each, so the file's bytes differed. A worker knows which
strings are constants, but saying so would make a result's bytes depend on whether its input was
decoded or handed on, which lineage forbids. So in scripts that pickle, the script swaps each copy
of a literal for one original (`values/literals.py`). A string that a task computes, and that equals
such a literal, is swapped too. The values that the pickle holds are the same either way.
