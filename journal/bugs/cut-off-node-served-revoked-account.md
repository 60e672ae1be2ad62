# A cut-off node served a revoked account for ever

**Found by** a model-run review of the code.

**It showed as** an account's program that ran on, with no head in reach.

**Cause.** A node held an admission until it heard otherwise.

**Fix.** Each sweep of a head that can read the records renews a lease. After 30 minutes with none, the node ends all branches and
starts none. `revoke` says so.

**Cost.** A node cannot tell a cut from heads that are down. So an outage of over 30 minutes ends accounts' running tasks, which
start again. A shorter lease would do that at every restart of a head. A revoked account keeps a cut-off node for that long.

**Test.** `test_a_node_that_hears_no_head_serves_no_account_until_it_does`, in `tests/accounts/test_revocation.py`, with a lease
of 5 s.
