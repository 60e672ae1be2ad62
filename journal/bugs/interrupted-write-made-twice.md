# Ctrl-C made the script's write to a pending path twice

**Found by** the promise check, with `--faults 500 --seed 2701`: `no_rerun`, one task done twice.

**How it showed.** Ctrl-C came while `with open(path, "w")` was closing, at a path that a task had written. The ledger got
one task more than the script had made, and the resumed run gave that number to its next call. No call ran twice, and
that job's result was right. But a script that caught the `KeyboardInterrupt` found its text in the file twice.

**Cause.** A flush of such a file is a lifted append, which the script waits for. The signal ended the wait, and the task
went on. Python's buffer takes a write that raises to have written nothing, so `close` offered the same bytes again.

**Fix.** The file remembers the bytes whose wait was ended by anything but a task's failure. When the buffer offers them
again, they count as written. The judge was right, and is unchanged.

**Test.** `tests/pending/test_interrupted_writes.py`.

**Cost.** None.

**Later.** A signal during the submission itself, or just after the write, still doubled the bytes. The file now looks whether
the path has a new version, or its position has moved. A test raises at each point of a flush in turn.
