# A dead run's lock hung every resume

- **Found by** a model-run tester.
- **Showed:** On btrfs at its quota, the script died of SIGBUS, and each resume then waited for ever.
- **Cause:** The kernel could not write the dead owner's mark to the mapped lock.
- **Fix:** An onlooker writes it, if the owner and the script are gone. The SIGBUS stays open, as `quota_kills_script_on_btrfs`.
- **Cost:** None is known.
- **Test:** `tests/resume/cases/dead_runs_lock_is_taken_over.sh`.
