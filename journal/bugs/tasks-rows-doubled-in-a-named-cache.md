# Tasks' rows doubled in a folder that was named as a cache

- **Found by** a model-run tester (`cache_variable_doubles_rows`).
- **Showed** as `0 1 2 0 1 2` after a resume, with status 0.
- **Cause.** That folder is untracked, and a skipped task's appends are made again.
- **Fix.** A file there is tracked before a task's rows are added, as it is before the script's.
- **Cost.** None.
- **Test.** `tests/resume/test_doubtful_files.py`.
- **Left.** Other updates there.
