# A fork swallowed a task's failure

**Found by** a model-run review of the code.

**How it showed.** A script forked a pool inside a `try`, with a failed future in a global. Python printed "Exception
ignored", and the script ended with status 0.

**Cause.** The sync before a fork runs where Python discards exceptions, and raising had marked the failure as seen.

**Fix.** `Failures.left_unseen`: there a failure ends the sync and stays unseen, so the next sync, barrier or end raises it.
Raising it from the fork's audit event was not chosen, since a pool also forks from a thread of its own. It costs nothing.

**Test.** `test_a_fork_does_not_swallow_a_failure`, in `tests/resume/test_exit_status.py`.
