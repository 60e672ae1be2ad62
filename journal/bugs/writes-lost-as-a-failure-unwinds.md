# What the script wrote as a failure unwound was lost

**Found by** a model-run test of the fixes to workers.

**How it showed.** Rows added to a task's table in a `with` block were missing after a later task failed, and a handler's
copy of a restart file never appeared.

**Cause.** Operations on pending paths become tasks. These came after the failure, so their outputs were thrown away.

**Fix.** While an exception is being handled after a task's failure, an operation waits and is done on disk, unless its
paths have writes from after that failure. Waiting for those too would have published them over older files.

**Test.** `tests/files/test_folders_in_use.py`.
