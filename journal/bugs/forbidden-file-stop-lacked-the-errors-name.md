# The stop for a colleague's file did not name the error

- **Found by** CI: `tests/files/test_sharing_folders.py::test_a_colleagues_file_is_not_replaced[step('run', 'hers')]`, on every run.
- **Cause.** A `PermissionError` in publishing a `ReadWriteDir` had become a reason to start again
  (`links-and-modes-ended-the-run.md`). Where the run cannot, it stops, and its message had the error's text without its type.
- **Fix.** The message names `PermissionError`, as the traceback did before. The test is unchanged.
