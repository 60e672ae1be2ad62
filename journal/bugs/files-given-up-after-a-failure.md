# A failed run gave up on its files after 20 s

**Found by** a model-run review of the journal, which recorded the limit.

**How it showed.** If the versions from before a failure took over 20 s to make again, the files kept their old content.

**Cause.** The limit was there so that the error would show soon.

**Fix.** The run waits. After 3 s it says that a task has failed, and that Ctrl-C skips the wait.

**Test.** `tests/files/test_files_after_a_failure.py`.

**Cost.** The error can be as late as the chain of tasks behind those files is long.
