# A key of the operator's made heads call their records corrupt

**Found by** a model-run review of the known issues.

**It showed as** `tessel up` failing after an `etcdctl put`.

**Cause.** Every key outside the prefix counted as a damaged one.

**Fix.** Only a key that resembles the prefix, or is no text, counts.

**Test.** `tests/cluster/test_head_waits.py`.

**Cost.** None.
