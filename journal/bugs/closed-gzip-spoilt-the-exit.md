# A closed gzip file kept other files from being closed

**Found by** a model-run test of users' reports.

**How it showed.** After a top-level `with gzip.open(...) as f`, the exit printed a traceback, and an unclosed gzip output
was cut short, with status 0.

**Cause.** A closed `GzipFile.fileno()` raises `AttributeError`, which ended the loop in `script/start/teardown.py`.

**Fix.** No error of one file ends the loop. It costs nothing.

**Test.** `test_a_closed_file_does_not_keep_others_from_being_closed`, in `tests/resume/test_exit_status.py`.
