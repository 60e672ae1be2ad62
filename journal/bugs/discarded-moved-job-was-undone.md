# A job that was discarded after its folder had moved was still undone

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed:** `tessel discard` succeeded, and the next run in the moved folder undid the job's files, with status 0.
- **Cause:** The discard could not find the log. A later run learns of a discard from the heads, and an embedded job's are gone.
- **Fix:** Such a discard leaves an empty file with the job's id under `TESSEL_HOME/discarded`. A run whose log is that job's completes it.
- **Cost:** Those files stay.
- **Test:** `tests/resume/cases/discarded_moved_job_is_not_undone.sh`.
