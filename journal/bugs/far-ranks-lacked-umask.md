# Ranks on other nodes lacked the script's umask and limits

**Found by** a model-run tester (`far_ranks_lack_umask_and_limits.sh`).

**It showed as** a private file of mode 644, and a model that died for lack of stack.

**Cause.** The agent sent only the variables and the directory.

**Fix.** It sends the umask, the soft limits, the priority and the ignored signals too. They are set just before the program
starts.

**Cost.** None. A node's hard limits stand.

**Test.** `tests/sites/test_nodes.py`.
