# A refusal was hidden by a bare `FileNotFoundError`

**Found by** running a test of a refused update ten times under load.

**How it showed.** Now and then the run ended with "No such file or directory", and no word of the refusal.

**Cause.** The first try to publish had moved the staged files, and removed them when it was refused. The try at the run's end took them to be still there.

**Fix.** What was staged is dropped after any try, so a later one fetches the version again.

**Test.** `test_a_task_may_not_move_a_log_that_a_pool_shares` in `tests/files/test_folders_in_use.py`, which failed one time in five.

**Cost.** None.
