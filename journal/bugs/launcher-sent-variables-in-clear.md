# A call on several nodes sent its variables in clear

**Found by** a model-run tester (`launcher_sends_variables_in_clear.sh`).

**It showed as** a token of the environment in a capture of the traffic, on a cluster with TLS.

**Cause.** The leader and its assistants only proved a key to each other, on a bare connection.

**Fix.** They use mutual TLS, with a certificate that the assistant makes for the call. It reaches the leader by the
cluster's own connections, so no worker needs the members' key. The line also has TCP's keepalive.

**Cost.** Each assistant imports `cryptography`. MPI's own traffic is still in clear.

**Test.** `tests/sites/test_rank_lines.py`.
