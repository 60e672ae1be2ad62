# A name that is not UTF-8 crashed the run

**Found by** a model-run test of shared clusters.

**How it showed.** `UnicodeEncodeError` for a script's argument or folder in Latin-1.

**Cause.** The job's title and the calling lines are sent as text.

**Fix.** Such bytes are spelled out in them.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** None.
