# A resume took files and folders from a running job

- **Found by** a model-run tester: `resume_takes_table_from_running_job`, `resume_removes_running_jobs_folder`.
- **Showed:** A job's rows went to a file that another job's resume had moved into its store. A job's empty folder was removed.
- **Cause:** Only files that were cut were checked for writers, and no folder counted as a stranger's.
- **Fix:** All that a plan takes away is checked for open descriptors and live jobs, under `--undo` and in dry runs too. An empty folder that the seal lacks is asked about.
- **Cost:** An opening of each such file. Writers on other machines that are no jobs are still unseen.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
