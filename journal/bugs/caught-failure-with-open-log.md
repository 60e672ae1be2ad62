# A caught failure stopped a run that had a log open

**Found by** a model-run test of the script's files.

**How it showed.** A task added to a log that the script had open, and raised. The handler wrote to the log, and the run
stopped with "changed by another program".

**Cause.** Such a call's files are published before the script goes on, but not after a failure, which might end the run.

**Fix.** They are published as the failure is raised, if nothing has changed them since the call.

**Test.** `a-caught-failure-has-added-to-the-open-log` in `tests/files/cases/publishing.txt`.
