# The script's own use of descriptor 1 met the spool

**Found by** a model-run test of values and output.

**How it showed.** After `os.dup2(log, 1)` around a call, all later output went to that log. Saving to `/dev/stdout`
wiped earlier lines.

**Cause.** The script copied, replaced or truncated the spool file, and not its real output.

**Fix.** `os.dup` and `os.dup2` of descriptor 1, and opening it by any name, first wait for all tasks.

**Test.** `tests/ambient/cases/streams.txt`

**Cost.** One `stat` for each file that the script opens while tasks run.
