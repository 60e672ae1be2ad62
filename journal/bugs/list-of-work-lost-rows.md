# A resume dropped the rows of members that a list of work skipped

**Found by** a model-run review of another fix. Release 0.3.1 had it too.

**How it showed.** `todo = [m for m in members if not exists(f"out{m}")]`, then a program and an appended row for each. The resume
skipped the finished members, and cut their rows off as if it would add them again.

**Cause.** Only the path that a line had last asked about counted as a marker that a program might write.

**Tried and undone.** So did the first one still missing, of those that the line had asked about in a row. That mended this script.
But a model-run review showed a list of files to download, with a log, then passing for the script's own progress. A later
table kept its stale rows, and `if todo:` around all members repeated updates.

**Test.** `todo_list_loses_rows`, an expected failure.
