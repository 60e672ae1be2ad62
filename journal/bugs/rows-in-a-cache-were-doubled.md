# A resume doubled a task's rows in a cache

- **Showed:** A task appended to a file under `~/.cache`. After a resume the row was there twice.
- **Cause:** No undo reaches a folder of caches, and yet a skipped task's writes are made again.
- **Fix:** A file that gets a task's rows is tracked from then on, in any such folder. That was so only in those that a variable names.
- **Test:** `tests/resume/cases/rows_in_a_cache_are_not_doubled.sh`.
