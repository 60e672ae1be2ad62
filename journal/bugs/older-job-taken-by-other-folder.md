# Another folder took a named job of 0.1.0

**Found by** a model-run test of the operator's tools.

**How it showed.** `--job spinup` in a second folder was refused, but became the job's owner. The first folder then
started anew from half-updated files.

**Cause.** The ledger of 0.1.0 could confirm a folder, but not name another.

**Fix.** Its receipts lead to its journal, which has whole paths. If the file is still there, that folder is the job's.

**Test.** `tests/resume/test_older_results.py`.

**Cost.** A copy of such a folder needs `--moved-from`, as for later releases. With the journal out of reach, nothing
has changed.
