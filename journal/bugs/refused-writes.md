# A write that a full disk refused left a short file, or failed the task

- **Found by** model-run tests of the core, of clients' histories, and of other systems' bug reports.
- **Showed** as empty outputs after `json.dump(x, open(path, "w"))`; as `gzip`'s error in the script; and, the other way
  round, as a job that stopped for "full disks" when a task's own archive was full.
- **Cause.** The worker guessed from the exception, if there was one, and from the room that was left afterwards.
- **Fix.** The preloaded library notes each error of the node's own file system, in the worker and all its programs. Such an
  attempt is void, however it ends. Any other error is the task's.
- **Test.** `tests/promises/test_refused_writes.py`.
- **Cost.** An `fstat` for each `close` in a task. A static program's writes pass no hook, so its failure is noticed only
  if the disk is still full at the end.
- **Tried.** Reading a stream's error only at `fflush`, `fclose` and the exit missed GNU `head`, which clears it first.

**Found by a model-run test of the fix.** A disk that fills first takes part of a write, with no error; a short count now voids the attempt too. And
reading a stream that is open only for writing sets its error flag, which was taken for a full disk. That is passed over while `errno` is still `EBADF`.
