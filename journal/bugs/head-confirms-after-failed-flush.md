# A lone head confirms records that its disk has refused

**Found by** a model-run tester.

**How it showed.** The head's device failed writes. Tasks still counted as done, and the script printed their results. After a
loss of power the resume stopped with "the heads have lost records of this job", and needed `--fresh`. In one run, an error of
some milliseconds had the same end, though four more tasks were done after it. With no write error, or with a kill in place of the
loss of power, the job resumes.

**Cause.** `SqliteStore._transact` in `records/sqlite.py` opens the database again after `SQLITE_IOERR`. Linux keeps the failed
pages as clean, so SQLite recovers the commit from the page cache, and the repeated `Jobs.append` finds its entry and confirms it.
The log on the disk has a gap, at which a later recovery ends.

**Open.** `tests/open_bugs/scripts/head_confirms_after_failed_flush.sh` shows it.
