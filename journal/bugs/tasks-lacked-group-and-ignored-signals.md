# On a named cluster, tasks lacked the script's group and ignored signals

**Found by** a model-run review of the code.

**It showed as** a task's program that died of `SIGHUP` under `nohup`, and another `os.getgid()` after `newgrp`.

**Cause.** Both are inherited, and workers descend from the node.

**Fix.** The job's set-up carries both, so no call's fingerprint changes. A template whose account is in the script's group starts
through `sg`.

**Cost.** Such a template starts Python once more. A resume under another group keeps done tasks.

**Still open.** `tasks_lack_scripts_group`: the nodes' account is not in that group, or `sg` fails. A refusal would stop jobs that
do not depend on the group.

**Test.** The last in `tests/accounts/test_sharing.py` and in `tests/sites/test_resources.py`.
