# `drain --machine` did not say that a head stays

**Found by** a model-run tester (`drained_machine_keeps_its_head.sh`).

**It showed as** a cluster that could not start once the drained machine was gone.

**Cause.** The command and the manual spoke only of nodes. A head's address is fixed.

**Fix.** Both say so. Moving a head would be a new feature.

**Cost.** None.

**Test.** `tests/cluster/test_ssh.py`.
