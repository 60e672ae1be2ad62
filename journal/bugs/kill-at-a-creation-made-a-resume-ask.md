# A kill just as a file was made passed for a stranger's addition

- **Found by** a reading of the code.
- **Showed** as "someone else has added" on a plain resume, once the kill was forced to come at that moment.
- **Cause.** The observer learns a new inode after the system call, and an unknown one in the job's own folder is a stranger's.
- **Fix.** The name is marked before the call. What is there is the job's if the mark still stands, unless it is a file with
  bytes.
- **Cost.** None.
- **Test.** `tests/undo/test_strangers.py`.
