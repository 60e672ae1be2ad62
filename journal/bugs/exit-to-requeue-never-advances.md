# A script that exits with 99 to be submitted again repeats its first leg (open)

**Found by** an earlier test of resumes; it is in `tests/open_bugs/scripts/exit_to_requeue_never_advances.sh`.

**Cause.** Any status but 0 leaves the job to be resumed, and a resume puts the restart file back.

**Why there is no fix.** Take a script that loops over three years, updates the restart file in each, and exits with 99
when its allocation is nearly over. Stopped twice after the first year and then left to end, it reaches year 3, as the
manual promises. That was run. In its first two runs it makes the same call, leaves the same file and gives the same
status as the script with one year to a run. One needs the file put back and the other needs it left, and this is decided
before the call. Taking 99 for success would take the first script to year 5, and a refusal would stop it.

**Way round.** Exit with 0 and let the batch script resubmit, or run each leg with `--fresh`.
