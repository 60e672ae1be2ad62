# A job that was discarded in a renamed folder was undone later

**Found by** a model-run tester (`discarded_job_in_renamed_folder_is_undone.sh`).

**It showed as** 110 where 115 was right.

**Cause.** `discard` looked for the log only at the recorded path.

**Fix.** If that is gone, it looks in the current folder and beside the old one, for a log that names the job. A folder that
has moved further is found only if `discard` is run in it.

**Cost.** None.

**Test.** `tests/cluster/test_discard.py`.
