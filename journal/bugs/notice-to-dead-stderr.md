# A notice to a dead standard error ended the run

**Found by** a model-run stress test.

**How it showed.** Status 120 and no result, once a node was away and nothing read standard error.

**Cause.** Printing raised on the thread that takes the master's messages.

**Fix.** A notice is written past the buffer, and dropped if that fails.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** None.
