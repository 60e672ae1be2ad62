# A lock file did not make tasks take turns

- **Found by** a model-run comparison with release 0.2.0.
- **Showed** as lost updates to an untracked file, which tasks changed under a lock in the script's folder.
- **Cause.** The lock file is undeclared, so each task locked a private copy.
- **Fix.** A task that has taken a lock may use an untracked path only if all earlier tasks have retired (`preload/locks.c`). Otherwise the
  path is denied before any harm, the attempt is stale, and that line's calls run in order. A lock is an undeclared file on which the task
  waits with `flock`, `fcntl` or `lockf`, or anything that it makes or opens to write with `lock`, `lck` or `mutex` as a word of its name.
- **Test.** `tests/undeclared/cases/locks.txt`.
- **Cost.** Those calls run one at a time, with a notice. What the first attempts did to untracked paths before their locks happens twice.
- **Rejected.** Locking the real file: it may not exist, is replaced when a task retires, and a dead worker would leave it behind.
  Counting every lock: HDF5 and SQLite lock all their files.
- **Found on the way.** The progress display asked for a failed task's report after the task had run again and made none, so the task was
  made again for ever. It now asks only for what is stored. A unit ends with a task that used its turn, lest a later failure repeat it.
- **Still unordered.** What a lock guards on a server, or in `/tmp` or `~/.cache` without `tessel.untracked`.
