# Tasks' rows in an open SQLite database were lost

**Found by** a model-run test of the script's files.

**How it showed.** The script kept a connection open in WAL mode. Every row that tasks inserted vanished.

**Cause.** The file travelled without its log, and was overwritten behind the connection's cache. The task also found,
and removed, the log on the shared disk.

**Fix.** The log is checkpointed before the call, and hidden from the task. The result is written through SQLite's
backup, which connections notice.

**Test.** `tests/files/cases/publishing.txt`, `open-database-with-a-log` and the case after it.

**Cost.** An open transaction at the call stops the run.

**Rejected.** Overwriting the bytes and restarting the log: the log's index keeps the old size of the database.
