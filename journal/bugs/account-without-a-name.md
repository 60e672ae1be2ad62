# An account with no name could not run a script

**Found by** a model-run test of shared clusters.

**How it showed.** `KeyError` from the master, as in containers.

**Cause.** `getpass.getuser` raises for such an id.

**Fix.** `wire/accounts.py` gives the number instead.

**Test.** `tests/cluster/test_accounts.py`.

**Cost.** None.
