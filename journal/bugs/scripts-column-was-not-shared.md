# A task's array of a column saw a write that line by line it misses

**Found by** a model-run tester.

**How it showed.** The script kept `table["a"]`, so line by line pandas copies the column before the task's write. In a
worker it wrote in place, and changed the task's `to_numpy()`.

**Cause.** Who else holds a column does not travel. It depends on garbage, so it must not be in a fingerprint.

**Fix.** A write that shows in a raw array is `Unfit`, on a line that has written a frame with shared columns.

**Test.** `scripts-column-is-not-shared-in-task` in `tests/libraries/cases/shared_columns.txt`.

**Cost.** Such a run starts again, even if the task never looks at its array afterwards.
