# `discard` kills a sequential run

**Found by** a model-run tester of fixes.

**How it showed.** A job was cancelled, and its command was run with `--sequential`. `discard` of the cancelled job
killed that script and dropped its undo log. The next run left 115, where 110 is right. The original was saved. 0.4.0
does the same.

**Cause,** from reading. A sequential run leaves the old job's id in its log's `ledger` file. So `discard_log` in
`undo/owners.py` takes the log for the cancelled job's, and `may_be_running` skips the other check.

**Fix.** A run on a cluster writes its job's id into its own folder of the log. `discard` ends a live run only if that id is there.

**Cost.** A cancelled run of 0.4.0 that is still alive has no such note, so its log stays.

**Test.** `tests/resume/cases/discard_spares_sequential_run.sh`.
