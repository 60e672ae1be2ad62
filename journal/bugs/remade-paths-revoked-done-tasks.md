# Paths that each run makes anew revoked done tasks

- **Found by** a model-run tester (`resume_redoes_readers_of_large_output`, `resume_redoes_tasks_in_temporary_folder`).
- **Showed** as other random values in an unedited resume.
- **Cause.** A file over 64 MiB is known by its times, which are new when the job writes it again. A `TemporaryDirectory` had a
  new name in each run, except under `--reuse`.
- **Fix.** The script notes the digest of such a file as its first reader retires. Temporary folders' names recur in all of a
  job's runs.
- **Cost.** The script reads each such file once in a run, and makes one durable note for it.
- **Test.** `test_large_files_and_temporary_folders_that_each_run_makes_revoke_nothing` in `tests/undeclared/test_resume.py`.
