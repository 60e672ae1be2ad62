# Times that the job itself moved revoked done tasks

- **Found by** a model-run tester (`resume_redoes_readers_of_restored_input`, `resume_redoes_task_that_listed`).
- **Showed** as other random values in an unedited resume.
- **Cause.** A large old file is known by its change time, which the undo sets. And a resume called a listing stale if the
  folder's time had moved while the task ran.
- **Fix.** The undo notes the change times that it leaves, and those count as unchanged. A listing is stale only if names that it
  wanted came or went.
- **Cost.** One `lstat` for each restored path.
- **Test.** `test_times_that_the_job_itself_has_moved_revoke_nothing` in `tests/undeclared/test_resume.py`.
