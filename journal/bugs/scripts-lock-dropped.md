# A call dropped the script's lock on a file

**Found by** a model-run test of the script's files.

**How it showed.** The script held a `lockf` on a file and passed it to a task. Another program could then take the lock.

**Cause.** Closing any descriptor of a file drops the process's POSIX locks on it, and the call read the file.

**Fix.** `wire/reading.py` keeps such a descriptor open, and uses it again, until the lock has gone.

**Test.** `the-script-keeps-its-lock` in `tests/undeclared/cases/databases.txt`.

**Cost.** One more system call for each file read, once the script has used `fcntl` or SQLite.

**Left.** A task's write to the locked file still drops the lock, as it mostly does line by line.
