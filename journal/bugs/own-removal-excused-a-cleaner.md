# A task's own removal excused a cleaner's

- **Found by** a model-run tester (`cleaner_removes_users_old_years`).
- **Showed** as five years gone from the user's folder, with status 0.
- **Cause.** If a task removed anything, no missing old file was held against the attempt.
- **Fix.** Only the paths that it removed or moved are excused. Given undeclared files are checked too.
- **Cost.** None.
- **Test.** `half way` in `tests/promises/test_cleaners.py`.
- **Later.** Files that the task had moved or dated itself were still lost in mid-purge. The view now notes where old files
  arrive, and a folder's move excuses only what was in it. That costs two walks of each folder that a task with old files moves.
- **Containers** came [later](cleaner-took-a-containers-files.md).
