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
- **Still unordered.** A call that wrote to an untracked path before its lock. What a lock guards on a server, or in `/tmp` or `~/.cache` without `tessel.untracked`.

## Temporary folders, and retries

- **Found by** model-run reviews of that fix. Updates to a file in `/tmp` were still lost. And a task that retried a denied write on any error hung.
- **Fix.** After eight denials, the void attempt gets private copies of untracked paths, so it ends. None of its uses is reported, but for the lock.
- **Test.** The three cases of `locks.txt` that try until it works.
- **Rejected.** Private copies from the first denial: a task that awaits an answer to its write would hang, and large files would be copied.
- **Tried and undone,** for temporary folders, in three forms. Counting all their files put ordinary ensembles in order. Denying only changes
  to older files hung a task that polled for its program's write. Diverting those at once voided attempts that had really made other
  files, so the next attempt skipped its member. Model-run reviews found each. `lock_misses_temporary_file` stays open.
- **Found on the way,** by repeating the new tests. The program `flock` opens its file only to read, so once that was on disk, its lock was real
  and did not count: a row came out of order, and twice. It now counts.
