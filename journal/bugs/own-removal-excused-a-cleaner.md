# A task's own removal excused a cleaner's

- **Found by** a model-run tester (`cleaner_removes_users_old_years`).
- **Showed** as five years gone from the user's folder, with status 0.
- **Cause.** If a task removed anything, no missing old file was held against the attempt.
- **Fix.** Only the paths that it removed or moved are excused. Given undeclared files are checked too.
- **Cost.** None.
- **Test.** `half way` in `tests/promises/test_cleaners.py`.
- **Still missed.** In mid-purge: files that the task has moved or dated itself, and a task with a program that cannot be
  followed.
