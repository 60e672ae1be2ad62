# Older records brought a revoked credential back

**Found by** a model-run tester (`older_records_readmit_revoked_account.sh`).

**It showed as** a job that ran with a revoked credential, after the head's disk was restored.

**Cause.** Nodes knew of a revocation only in memory.

**Fix.** Each node stores the latest admission of each account. It goes by that, and gives it to a head that has an earlier
one.

**Cost.** One file on each node, `accounts/admissions.json`.

**Test.** `tests/accounts/test_revocation.py`.
