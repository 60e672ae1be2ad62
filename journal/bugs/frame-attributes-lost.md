# Attributes of a DataFrame or Series were lost

**Found by** a model-run test of values and output.

**How it showed.** `frame.name` was missing in tasks, in results and after a sync.

**Cause.** pandas' pickle leaves them out.

**Fix.** `values/wrapped.py` adds them to its state. Files, locks and connections are left out: a
model-run review showed that they got the whole frame refused.

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** None.
