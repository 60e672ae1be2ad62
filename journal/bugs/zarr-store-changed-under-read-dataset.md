# A lazy Zarr dataset gave a changed store's values

**Found by** a model-run tester.

**How it showed.** The script overwrote a store, and then read the dataset that a task had loaded line by line.

**Cause.** Only xarray's file managers were guarded, and Zarr has none.

**Fix.** A read, or another call, is `Unfit` if the array's folder has changed since the first call. A read also checks the
chunks that it uses. Walking a whole store at each call would take minutes on a large one.

**Test.** `zarr-store-changes-under-read-dataset` and `zarr-region-changes-under-read-dataset` in
`tests/libraries/cases/stores.txt`.

**Cost.** A `stat` for each array at each call, and for each chunk that the script reads.
