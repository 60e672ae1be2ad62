# A detached run could not start again

- **Found by** a model-run tester.
- **Showed:** It stopped for what no undo reaches.
- **Cause:** The pipe to the waiting command counted as one that the script may have used.
- **Fix:** That pipe is not inheritable.
- **Cost:** None.
- **Test:** `tests/resume/cases/detached_run_starts_again.sh`.
