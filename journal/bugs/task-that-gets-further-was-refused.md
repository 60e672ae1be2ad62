# A task was refused though each attempt got further

**Found by** a model-run test of scripts as scientists write them.

**How it showed.** Tasks appended a year each to a Zarr store, undeclared. In 7 runs of 9 the job stopped: "it keeps changing".

**Cause.** A path could be stale four times. The store's listing was stale in every attempt, while each attempt found one more level of it.

**Fix.** The limit is 64 while an attempt finds a path that no earlier one had.

**Test.** `each-task-appends-to-a-zarr-store` in `tests/undeclared/cases/once.txt`. Without the fix it fails in most runs, not all.

**Cost.** None.
