# Jobs lost each other's rows

- **Found by** a model-run tester (`array_loses_appended_rows`, `array_wipes_old_table`, `array_loses_database_rows`,
  `array_shares_new_folder`).
- **Showed** in a batch array, as 442 of 600 rows in a table and 13 of 30 in a database, with status 0. Jobs that shared a new
  `WriteDir` stopped.
- **Cause.** A task's append was published by copying the file and replacing it. An update was checked and then published, with no
  lock between. A new folder had to be absent.
- **Fix.** Appends are made in place. Jobs take turns for the check and the write (`paths/turns.py`), the file is
  compared again just before it is replaced, and a task that was given an outdated copy runs again. A folder that has appeared is
  merged, file by file.
- **Cost.** A job that is paused in its turn holds up others in that folder. A task that loses 64 times stops its job. Another
  program can see a large append half made.
- **Test.** `tests/undeclared/test_other_jobs.py`.
- **Rejected.** A lock on the file, which is replaced, or beside it, which a kill would leave in the user's folder.
- **Still missed.** Jobs with different homes, and other programs, take no turns. The last comparison stops the job, but for a
  change within the publishing itself, or one to a file over 1 MiB that keeps its size.
- **The first fix was too narrow.** A model-run tester found that two jobs could both claim a folder by `mkdir` (`jobs_both_claim_a_folder`),
  and the test, under load, that a new `WriteDir` could appear as it was being built. Both now take turns.
