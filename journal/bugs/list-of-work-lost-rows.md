# A resume dropped the rows of members that a list of work skipped

**Found by** a model-run review of another fix. Release 0.3.1 had it too.

**How it showed.** `todo = [m for m in members if not exists(f"out{m}")]`, then a program and an appended row for each. The resume
skipped the finished members, and cut their rows off as if it would add them again.

**Cause.** Only the path that a line had last asked about counted as a marker that a program might write.

**Fix.** So does the first one still missing, of those that the line asked about in a row.

**Test.** `tests/resume/test_claims.py`.

**Cost.** One more look for each such line, as a program starts. A list that is worked through in another order, or that begins
with a path which is never made, is still missed.
