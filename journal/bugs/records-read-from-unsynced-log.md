# A lone head confirmed an entry that was only in memory

**Found by** a model-run tester, by reading, and then shown by another (`head_confirms_after_failed_flush.sh`).

**It showed as** a job that had lost records, after a passing write error and a loss of power.

**Cause.** SQLite recovers its log from the page cache. A repeated append then finds its entry, and is confirmed with no
write.

**Fix.** A log that is found at an opening is written again in place, and synced. A checkpoint would need room, which a head
on a full disk lacks.

**Cost.** About 7 MB is written at a start that follows a kill.

**Test.** `tests/cluster/test_lost_lock.py`, with a sync that is made to fail.
