# A library's lazy start stopped the job

**Found by** a model-run tester (`task_writes_zarr_2`, `task_calls_savemat`, `task_parses_an_angle`,
`partitioned_parquet_stops_job`).

**How it showed.** "A task leaves the setting ... changed", for tasks that set nothing. So did tqdm, fsspec, NetworkX, gradient
hooks and astropy's text tables.

**Cause.** The job stopped wherever the library's source looked like a setter.

**Fix.** It now stops only if a trial differs, or another process has run code that reads the place. See [the
decision](../changes-on-the-side.md).

**Cost.** Each new place costs a trial of its call, and of each function that is called later.

**Test.** `tests/libraries/everyday.txt`, and the last cases of `tests/ambient/installed/settings.txt`.
