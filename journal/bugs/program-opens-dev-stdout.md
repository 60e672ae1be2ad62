# A task's program could not open /dev/stdout

**Found by** a model-run test of users' reports.

**How it showed.** "Operation not permitted", once something had been printed.

**Cause.** The file that collects output is sealed against shrinking.

**Fix.** The preloaded library opens it to append.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** None.
