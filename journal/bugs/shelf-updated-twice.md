# A resume updated a shelf twice

**Found by** a model-run test of the script's databases, on Python 3.13 and later.

**How it showed.** `with shelve.open("s") as s: s["n"] += 1`, then a crash and a resume, added 2.

**Cause.** `dbm.sqlite3` touches the file before it connects. The file then looked as if the script had just made it,
so no original was kept. Its URI was not unquoted either.

**Fix.** `Rewrites.saw_touch` remembers whether the file was the job's first, or missing, for the connection that follows.

**Test.** `test_a_database_that_is_touched_first_is_updated_once`, in `tests/files/test_markers.py`.

**Cost.** One copy of the shelf.
