# Rows doubled on a scratch folder that was named as the cache

- **Found by** a model-run tester: `rows_double_under_cache_variable`.
- **Showed:** With `XDG_CACHE_HOME` set to all of scratch, a resume appended a table's rows again.
- **Cause:** All of that folder was untracked.
- **Fix:** A file there that the script opens to append to is tracked. Tracking all of it was rejected, since resumes would undo downloads and ask about shared caches.
- **Cost:** None. Still missed: other updates there, and programs' appends.
- **Test:** `tests/resume/test_doubtful_files.py`.
