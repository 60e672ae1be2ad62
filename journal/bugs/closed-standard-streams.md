# A script with closed standard streams crashed

**Found by** a model-run stress test.

**How it showed.** `OSError: Socket operation on non-socket` under `>&-`.

**Cause.** The master's socket took a free descriptor below 3.

**Fix.** Closed ones are opened on `/dev/null` first.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** None.
