# Updates to a row that a task had stored were lost

**Found by.** A model-run tester, with `accumulate_loses_update_to_stored_row`.

**How it showed.** `'means': []` for `[0.0, 1.0, 2.0]`.

**Cause.** The task's own copy of the row lacked the logged updates, and replaced the row at the log's end.

**Fix.** The proof compares where a task stores an object that it can still name with where it updates. If those may
meet: the call runs as `ReadWrite`, so such calls run one after another.

At first any two keys could meet, which made `acc[name] = x; acc["sum"] += x` serial. Now only keys with the same text do, and for
others the replay checks, and raises `Unfit`.

**Test.** The case of that name in `tests/conformance/cases/accumulate.txt`.
