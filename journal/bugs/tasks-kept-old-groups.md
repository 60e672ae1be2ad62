# An account's tasks kept its old groups

**Found by** a model-run tester (`tasks_keep_old_groups.sh`).

**It showed as** tasks that read the files of a group which the account had left, and missed those of its new one.

**Cause.** Groups were read as a branch started, and a branch that stores a job never ends. The primary group was fixed at
`admit`.

**Fix.** The node reads them at each new connection, and restarts the branch if they differ. The primary group is the one in
the node's own entry.

**Cost.** A look-up for each connection. A change restarts the account's running tasks. A script's `newgrp` does not reach
its tasks.

**Test.** `tests/accounts/test_revocation.py`.
