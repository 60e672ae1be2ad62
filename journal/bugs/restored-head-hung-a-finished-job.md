# A restored head hung a job that had finished

**Found by** a model-run test of the operator's tools.

**How it showed.** The only head was put back from a backup with a job that had since finished. The same command then
waited for ever for nodes that were up and idle.

**Cause.** A node hung up on every master of a job that it had seen end.

**Fix.** It remembers the job's mark. A master that dials over 10 s after the end is let in, finds the mark ahead of its
ledger, and stops with the usual error. The delay keeps out the master that is finishing the job.

**Test.** `tests/cluster/test_restored_head.py`.

**Cost.** A few bytes of a node's memory for each finished job.
