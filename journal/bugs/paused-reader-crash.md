# A paused reader of the output crashed the script

**Found by** a model-run stress test.

**How it showed.** `IndexError` after 200,000 calls with prints between them.

**Cause.** The queue drained between the test of its length and the look at its middle.

**Fix.** A queue that has drained needs no wait.

**Test.** `test_a_queue_that_drains_meanwhile_needs_no_wait` in `tests/ambient/test_surroundings.py`

**Cost.** None.
