# A task that was sent anew lost its measured times

**Found by** CI: `test_a_chain_is_not_judged_by_the_task_that_it_starts_from`, in `tests/insight/test_why.py`, failed on every run.

**How it showed.** `tessel why` gave no forecast for a chain of `add`, though one call of `add` had run. The guesses that it took
load, or came from held results, were wrong: it failed alone.

**Cause.** A task's code now lists the globals that it does not name (`values/unnamed.py`). The script had gained two globals
when `add` was next scanned, so its bytes differed, and the master got a second kind, which had never run.

**Fix.** A kind that differs from an earlier one only in those bytes starts with that one's estimates (`core/estimates.py`).
Keeping the first kind would have kept the shorter list, and a library that asked for one of the new globals would go unnoticed.

**Test.** The one above, unchanged.

**Cost.** None.
