# A task whose undeclared read was right runs again

- **Found by** a check of the promises, as done tasks that were revoked with no stale read. Its judge was then
  [partly blind](../checkers-excuses.md), so that may not have been this.
- **Shows** with no fault in `right_read_runs_again`.
- **Cause.** A worker takes its sight of a path as the task ends. If an earlier task's write arrived meanwhile, the task may have
  read either content.
- **Not fixed.** It only costs time, and the script has seen nothing of the first attempt.
