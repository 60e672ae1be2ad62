# A job that moved twice took an old copy of its undo log

**Found by** the promise check, in two jobs of one run with many moves.

**How it showed.** With `--moved-from` a folder above both earlier places, each run said that the undo log "is older than the job's
files".

**Cause.** A folder that a job leaves keeps a copy of its store. Of several copies, `_find_moved` took the first that was listed.

**Fix.** It takes that of the named folder, or else of the folder that this one was copied from, or else the one with most runs.

**Cost.** None is known.

**Test.** `test_a_job_that_moves_again_and_again_takes_its_latest_log`.
