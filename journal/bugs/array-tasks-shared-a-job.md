# The tasks of a batch array shared one job

- **Found by** a model-run test of the operator's tools.
- **Showed:** Task 2 resumed and finished task 1's stopped job, so task 1's next run updated its file twice. On separate clusters, the
  second task was refused, since the first had raised the folder's flag.
- **Cause:** A job was its command and folder, and the tasks differ only in a variable.
- **Fix:** If the script reads the array's index by name, that is part of the job's title. A job with no index, as an earlier release
  left it, is still resumed by a run that has one, and the reverse.
- **Rejected:** The index for every script. One that gets its member as an argument may be submitted again under another index.
- **Test:** `tests/resume/test_arrays.py`.
- **Left:** Runs that differ by any other variable, or whose index only a program reads, still share a job, and need `--job`.
- **Since:** A model-run review showed that an array which chains restarts of one job then updated its files twice. An index that is only
  printed no longer counts, and a task stops before it updates a file that an unfinished sibling in its `TESSEL_HOME` has.
  Nor does one that is given a name only to be printed. A chain that uses its index otherwise, and appends rows, still adds them again.
  Refusing there was rejected: the tasks of a real array may well append to one table.
- **Tried and taken out:** Following the index through the script's text, and letting a run resume the array's one stopped job if the
  index reached only messages and files that the script itself writes. A model-run review showed that a real array can have the same text.
  A later task then took over a stopped one's job. That removed the stopped task's rows from a shared table, doubled rows after two
  failures, and refused a task that was requeued while the other ran. `test_arrays.py` now holds all three.
  A chain has to name its index in `TESSEL_IGNORE_ENV`.
