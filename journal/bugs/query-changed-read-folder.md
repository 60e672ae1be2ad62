# A read-only query counted as a change to its `ReadDir`

**Found by** a model-run test of the script's files.

**How it showed.** A task opened a SQLite database in WAL mode with `mode=ro`, and was refused for changing the folder.

**Cause.** Such a connection leaves a `-shm` file and an empty `-wal` file.

**Fix.** The worker removes those two if they are new, and lie beside a database. They hold no data.

**Test.** `tests/undeclared/cases/databases.txt`.

**Cost.** None.

**Left.** Line by line the two files stay on disk until a connection that may write closes. Here they never appear.
