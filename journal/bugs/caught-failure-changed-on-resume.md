# A caught failure was tried again on a resume

**Found by** a model-run test of the core as its clients see it.

**How it showed.** A download failed, the script used a fallback and printed it, and was killed. The resume tried the download
again, took the other branch, and printed other values.

**Cause.** A failure's record had no fingerprint, so no later run could find it.

**Fix.** Before a failure is raised in the script, the ledger gets its fingerprint (`Batch.seen`, a new optional field). A resume
takes that record as it takes any other, with the error, the printed text and what the task left. It is not taken if the task's
limits have changed, or by a run after the job has finished. A run that ends with an error of its own revokes all such records.

If every copy of the error has been lost, the task is tried again, with a notice. At first the script got `TaskCrashed` there, which
`test_the_only_disks_left_are_old` caught.

**What remains, and why.** After an error of the script's own, a caught failure is still tried again. These two scripts do the
same calls and syncs, and end alike:

- One collects the members that failed, and raises at its end if there are any. Its user mends the server, and runs it again.
- One uses a fallback, and raises at its end for a reason of its own.

If failures stood, the first could never finish. Line by line, its second run tries them again, and so does the other's.

**Cost.** One append for each failure that the script sees, shared by those of its line that are known by then. After Ctrl-C, a
caught failure whose cause has been mended needs an edit of its task, or `--fresh`. The run names each such line.

**Test.** `tests/resume/test_caught_failures.py`.

**Since.** `os.abort()` counts as an error of the script's own, as `os._exit(2)` does. It had left the failure standing for good.

**Also rejected.** Letting a failure stand where the script's `raise` does not depend on its handler. The second script above may
raise because a file exists, and the first because the failed task's file does not: their texts differ only in a file's name.

**The pair, told apart.** A caught failure now stands after any error but itself. If the next run fails too, with no more calls than an
earlier one, it revokes them and says so. The first script's user pays one short run. "No new task was done" was rejected as the test:
a script with one call whose argument is the time would never have been let off.
