# A cleaner of old files removed the user's own

- **Found by** a model-run test of the core.
- **Showed** when a site's purge of files over 30 days old passed over a node's data while a task updated a run folder. The old
  years were removed from the user's folder too, with status 0.
- **Cause.** A task's private copies can have their originals' times. What was missing at its end passed for its own removal. Only the
  private tree's root was looked at, and any write made that again.
- **Fix.** A file beside the tree is kept as old as the oldest that the worker or the task has dated. If it has gone, the attempt is void.
  So it is if an old input is missing and the task has removed nothing, since a cleaner may be half way.
- **Test.** `tests/promises/test_cleaners.py`.
- **Cost.** One `stat` for each task with files, and one for each old input of a task that asks for times. A task with old files never
  ends if such a cleaner comes by more often than the task takes.
- **Rejected.** A file that is always old: every purge would void every running task.
- **Still missed.** A task that removes files itself, and ends between the cleaner's reaching its tree and that file.
