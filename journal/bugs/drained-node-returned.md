# A drained node came back after the head restarted

**Found by** a model-run tester (`drained_node_returns.sh`).

**It showed as** a node that ran 9 of 15 tasks after it had been drained while paused.

**Cause.** Heads remembered such nodes only in memory.

**Fix.** They are in the records, which each sweep reads.

**Cost.** One more read a second for each head. A node that joins before a head's first sweep is a member until then.

**Test.** `tests/cluster/test_drain.py`.
