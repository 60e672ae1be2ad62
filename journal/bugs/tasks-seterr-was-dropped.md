# A task's `np.seterr` was dropped

**Found by** a model-run tester (`tasks_seterr_is_dropped`).

**How it showed.** With warnings as errors, the script took another branch than line by line.

**Cause.** Only `"raise"` was thought to change more than standard error.

**Fix.** `np.seterr` and `np.seterrcall` in a task are settings like any other. If a library calls them on the side, only a change
between `"warn"` and `"ignore"` is dropped, and not while warnings are errors or recorded.

**Cost.** Such a task's first call waits.

**Test.** `numpy-seterr`, in `tests/libraries/everyday.txt`.
