# Retried crashes filled the node's disk

**Found by** a model-run tester, with `retried_crashes_fill_disk`.

**It showed as** a stop for full disks, with 185 of 200 MB in folders that no error had named.

**Cause.** Each crashed attempt's files were kept, and the limit held for each file alone.

**Fix.** The master tells the node when it retries such a unit, and the node removes that folder. The limit holds for all these
folders together.

**Cost.** The folders are measured at each crash.

**Test.** `test_only_the_crash_that_an_error_names_leaves_its_files`, in `tests/runtime/test_after_failures.py`.
