# A folder that was moved or copied just after a run outran the seal

**Found by** CI, on a busy machine.

**How it showed.** After `mv study old && cp -r old study`, a resume with `--moved-from .` said that someone else had changed the
job's file. Forcing that showed a worse case: after `cp -r study copy`, a run in the copy began a new job, and repeated the update.

**Cause.** The watcher seals a run after its last process has gone, so the shell's next command races with it.

- It looked for the files at the folder's old path, saw that another folder was there, and made no seal. The next run then sealed
  the copy, whose files were all younger than the run's end, and so passed for a stranger's.
- A plain copy was known only if the seal was there already, and if the copy was born after the watcher had noticed the end.

**Fix.** The watcher holds the folder open, seals it where it is, and does so again if it has moved meanwhile. A run that compares
its folder with a stopped job's waits for a watcher that is at work. A copy need only be younger than the job's last change.

**Cost.** A new job may wait for the seal of one with the same command that has just stopped. A folder that is deleted before its
seal still has none, and its copy's resume asks.

**Test.** `tests/resume/test_late_watchers.py` pauses the watcher.
