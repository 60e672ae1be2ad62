# A script that a later run had replaced still added its buffered rows

- **Found by** the promise check of 500 faults, in two jobs.
- **Showed** as a row twice in a file that the script appends to. A further resume happened to mend both jobs' files.
- **Cause.** The old script waited for a task inside `with open(path, "a")`. The error that stopped it closed the file, which
  wrote the buffer after the new run's rows.
- **Fix.** Before that error is raised, the descriptors through which the script appends are pointed at `/dev/null`. Untracked
  files, standard output and standard error are left alone.
- **Test.** The last two in `tests/promises/test_overtaken.py`.
- **Cost.** A hash for each file that the script appends to.
- **Tried and failed.** Dropping the rows whatever the later run does. A model-run review showed that one with `--fresh`, or whose
  done-markers stand, skips the lines that made them. There they are written. Knowing a takeover by the heads' words alone:
  a node often tells of it first.
- **Rejected.** The same for every file that is open for writing: a database could then roll back into nothing, and delete its journal.
- **Since.** A script that woke and closed its file had not yet heard of the later run, and one with a file open in `"w"` mode
  overwrote the new rows. Now the later run puts a copy in the place of a file that only earlier runs on its machine hold open; see
  `script/files/handles.py`. A run that does hear gives up a `"w"` file that no longer ends where it would write. That costs a
  descriptor in each run, and one scan of `/proc` in a resumed or fresh run that appends or overwrites.
- **Still open.** A script on another machine, or whose file has two names or another writer, that writes before it hears.
