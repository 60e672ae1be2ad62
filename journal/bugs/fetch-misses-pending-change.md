# `fetch` misses two kinds of pending change

- **Found by** a model-run tester.
- **Showed:** A log lacked a finished task's record, and a file lacked an update made through its hard link. Both came with status 0.
- **Cause:** `fetch` looks for pending writes by the path's name. A record travels with the task's printed text, and the update goes by the other name.
- **Fix:** A file on the disk that has other hard links is refused. No fix was tried for the log, for lack of time. The job's own files are right.
- **Cost:** That refusal also meets a linked file that no task has changed. It can be read where it is.
- **Test:** `tests/sites/cases/fetch_refuses_hard_link.sh`, and `fetch_misses_pending_record.sh` in `tests/open_bugs`.
