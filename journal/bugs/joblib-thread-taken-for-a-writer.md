# joblib's idle thread was taken for a late writer

**Found by** a model-run test of the change that waits for a task's threads.

**How it showed.** A task that used `joblib.Parallel` and logged to its declared log was refused after 5 s.

**Cause.** Only the standard library's pool had its manager thread let off.

**Fix.** joblib's is let off too.

**Test.** The last of `tests/files/test_late_writers.py`.

**Cost.** None.
