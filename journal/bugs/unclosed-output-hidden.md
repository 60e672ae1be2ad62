# An output that was still open was taken

- **Found by** model-run tests of the code, of load, and of other systems' bug reports.
- **Showed** as empty or unreadable files, with status 0.
- **Cause.** A worker looked for open outputs only if it had more descriptors than before, and an input's that had closed hid
  one. It also overlooked a writer in a session of its own, or one that it still had a pipe to.
- **Fix.** It always looks. Any program that has a declared output open for writing is waited for, and then named.
  So are the task's threads, and a failed task's variables are dropped before its files are taken. The standard
  library's archives on a declared output are closed, even if a library still holds them.
- **Tests.** `tests/conformance/cases/finalizers.txt`, `tests/files/test_late_writers.py`.
- **Cost.** One `readlink` for each descriptor, after each call that writes files.
