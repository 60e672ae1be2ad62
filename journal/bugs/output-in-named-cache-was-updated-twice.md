# A declared output in a named cache is updated twice

**Listed as** `result_in_named_cache_is_updated_twice`, and still open.

**How it shows.** With `XDG_CACHE_HOME` set to the folder of a `ReadWriteFile`, a resume counts to 115 for 110.

**Cause.** Only appends there are tracked; see [the earlier fix](rows-doubled-under-cache-variable.md).

**A fix, undone.** From a call's first declared output on, the subfolder of the cache that led to it was tracked. That mended the
entry. But a model-run tester had the script make that folder, unless it was there, and fill it by a task. The resume removed the
output and left the folder, so the script found no data, with status 0. Any mark from before the first output does the same, and
that is how caches are used. To undo part of a folder is worse than to undo none of it.

**Test** of that: `tests/resume/cases/named_cache_is_not_half_undone.sh`.
