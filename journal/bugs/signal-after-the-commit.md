# SIGTERM as a job ended lost the job

- **Found by** a model-run tester: `sigterm_at_end_loses_job`.
- **Showed:** The run died of the signal after its job was erased, and the same command ran done tasks again.
- **Cause:** `committing` ignored only Ctrl-C.
- **Fix:** It ignores all the signals that ask a process to stop.
- **Cost:** The script's own handlers of those do not run after the commit.
- **Test:** `tests/files/test_endings.py`.
