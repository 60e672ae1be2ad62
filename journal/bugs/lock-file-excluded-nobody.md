# A lock file did not make tasks take turns

- **Found by** a model-run comparison with release 0.2.0.
- **Showed** as lost updates to an untracked file, which tasks changed under a lock in the script's folder.
- **Cause.** The lock file is undeclared, so each task locked a private copy.
- **Fix.** A task that has taken a lock may use an untracked path only if all earlier tasks have retired (`preload/locks.c`). Otherwise changes
  to the path are denied, the attempt is stale, and that line's calls run in order. A lock is an undeclared file on which the task
  waits with `flock`, `fcntl` or `lockf`, or one that it tries to lock or creates exclusively, with `lock`, `lck` or `mutex` as a word of its name.
- **Test.** `tests/undeclared/cases/locks.txt`.
- **Cost.** Those calls run one at a time, with a notice.
- **Regressions,** found by a model-run review. Denying looks too hung a task that waited for an untracked input. Counting any written file
  with such a name put `phase_locked_3.txt` in order. Voiding an attempt that had added to an untracked log doubled its rows, so such an
  attempt now goes on, unordered.
- **Rejected.** Locking the real file: it may not exist, is replaced when a task retires, and a dead worker would leave it behind.
  Counting every lock: HDF5 and SQLite lock all their files.
- **Found on the way.** The progress display asked for a failed task's report after the task had run again and made none, so the task was
  made again for ever. It now asks only for what is stored. A unit ends with a task that used its turn, lest a later failure repeat it.
- **Still unordered.** A call that wrote to an untracked path before its lock. What a lock guards on a server, or in `~/.cache` without `tessel.untracked`.

## Temporary folders, and retries

- **Found by** model-run reviews of that fix. Updates to a file in `/tmp` were still lost. And a task that retried a denied write on any error hung.
- **Fix.** Changes to files in temporary folders count too, but for what the call has made. Counting reads and new files put ordinary ensembles in order. After
  eight denials, the void attempt gets private copies of all such paths, so it ends. None of its uses is reported, but for the lock.
- **Test.** The last four cases of `locks.txt`, and the first of `tests/undeclared/test_parallelism.py`.
- **Cost.** A line whose tasks take locks, and then change a temporary file that is there already, runs in order.
- **Rejected.** Private copies from the first denial: a task that awaits an answer to its write would hang, and large files would be copied.
  Counting `~/.cache`: libraries fill it on import, and remember a failure.
- **Still unordered.** A call that only reads such a file, creates it, or has changed one before its lock.
- **Found on the way,** by repeating the new tests. The program `flock` opens its file only to read, so once that was on disk, its lock was real
  and did not count: a row came out of order, and twice. It now counts.
- **Regression,** found by a model-run review before any release. A task that polled for its program's denied write to a temporary file hung. Such a change is now diverted at once.
