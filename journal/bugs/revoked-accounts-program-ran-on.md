# A revoked account's program ran on

**Found by** a model-run tester (`revoked_accounts_program_runs_on.sh`).

**It showed as** a model with a session of its own that outlived `revoke`.

**Cause.** Only the workers' process groups were ended.

**Fix.** A warden stands between the node and each branch. It keeps the node's account and adopts orphans, and kills all
below it when the branch ends. The account could kill a subreaper of its own, and many nodes may not make cgroups.

**Cost.** One more small Python process for each branch. An account's daemons end with its branch. What a task starts through
`cron` or `ssh` is still out of reach.

**Test.** `tests/accounts/test_revocation.py`.
