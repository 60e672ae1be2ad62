# Nodes that took copies over did not recognise old records

**Found by** a model-run test of the core.

**It showed as** done tasks that ran again silently, with other results. A stopped job's nodes had been drained, and the only
head then came back with an older disk.

**Cause.** Only the first holders of a result were told the ledger's position.

**Fix.** A node that makes a copy is told it too. A caretaker passes on the furthest that any node has.

**Test.** `tests/runtime/test_node_faults.py`.

**Cost.** One small message after a repair.
