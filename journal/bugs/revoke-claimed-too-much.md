# `revoke` seemed to end an account that acted as the owner

**Found by** a model-run review of the documents.

**It showed as** "Revoked the credential", for a user whose tasks could read the cluster's key.

**Cause.** `--as-owner` runs tasks as the nodes' account. A new key would not help, since that account's other secrets are
out too, and its tasks may have changed what that account runs.

**Fix.** `revoke` says what is left to do, and names the nodes that are out of reach. The hole itself stays, and is listed in
the known issues.

**Cost.** None.

**Test.** `tests/accounts/test_revocation.py`, and `key_outlives_revocation.sh` in `tests/open_bugs`.
