# The script's open database lost its locks

**Found by** a model-run test of the fixes to publishing.

**How it showed.** Once a task had had the script's open SQLite database in WAL mode, rows that other programs committed
to it were lost.

**Cause.** Closing any descriptor of a file drops the process's POSIX locks on it, and a call reads the file. The next
program to close the database took itself for the last, and deleted the log that the script still wrote.

**Fix.** After such a call, the two shared locks that a connection holds while it lives are taken again, through SQLite's
own descriptors.

**Test.** `tests/files/test_folders_in_use.py`.

**Left.** The locks are missing while the call updates the file. For reads, see `scripts-lock-dropped.md`.
