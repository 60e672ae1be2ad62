# A resumed script met the paths that it had made

**Found by** a model-run test of clients and connectors.

| How it showed, after a plain stop and resume | Cause | Fix |
| --- | --- | --- |
| A new netCDF, HDF5, tar or zip file in mode `"a"` got its records twice. `to_zarr` and mode `"x"` failed for ever. | A new file went back only if another line had tested its path. | So does one that is opened to update or exclusively, and what Zarr or `tarfile` make (`script/files/creations.py`). |
| A saved result was taken for an input of the glob that matched it. The first free `run_N` was the next one. | A listing did not count, nor did a look at a folder made with `exist_ok=True`. | Both count. For a folder, the listing's line must name its stem, or each `out` would go for a `glob("*.nc")`. |
| A script ran N more years from its own newest restart file. `if exists(out): sys.exit()` stopped the resume. | Their markers were left alone, as caches. | A guard that goes by a listing and covers tasks, or that ends the script, is no cache. |
| A Zarr store was appended to twice. | Zarr works on its own thread, which has no line of the script. | The main thread's line counts while it is in Zarr. A library's folder that then changes is no cache. Zarr's own looks in it are no guards, and time spent on imports is not lasting work. |
| A half-written table was taken for a done member. | A marker was judged as it was opened. | One that is open while tasks are called goes back until its guard looks again. |
| A file in `.state/` was updated twice. A folder that the user's module made on import blocked the resume. | Both were taken for a library's. | A hidden folder that the script names, and the user's modules, are the script's. |

**What is left.** If the script starts a program or opens a connection between a look and such a path, or after it, none of these
paths goes back. They may then be the markers by which it skips that work, and repeating a program is the worse error.

**Test.** `tests/resume/test_created_paths.py`.

**Cost.** A synced line of the journal for each such path, a few ms.

**Rejected.** Undoing every new path. A script that writes 100,000 namelists would pay for each, and none could tell.

**Tried and undone**, after a model-run review. Taking away whatever any library made emptied a `joblib.Memory`. Taking away every
marker of a listing, or every one written over several lines, drew a file of seeds again. Counting an exit in the marker's own branch
took away a template that the user had been asked to edit. Letting such paths outlast a program only
if another line had looked for them repeated the programs that an HDF5 file listed as done.
Taking the main thread's line whenever it was blocked raced with the start of its wait, and a rehearsal of CI failed once.
Files by which a script stops only on its first run went back, so it never finished: a look that later stops the script, and an
exclusive opening whose failure is caught, now leave theirs alone. So does `tarfile` its folders, to which the user may add.
A model-run test of the operator's tools found that `if total < 0: raise` passed for such a stop, so a saved result was taken
for an input. A test of anything computed from the look, by a task or a library, no longer does.
