# A local account could relay a cluster that had fixed ports and no TLS

**Found by** a model-run review of the code.

**It showed as** a connection from another account that such a cluster accepted. Only an `init` before 0.4.0 made them.

**Cause.** The kernel was asked who had connected only if the cluster had no fixed port.

**Fix.** It is asked whenever all heads are on loopback.

**Cost.** Another account that was given the key cannot be told from a relay, and is refused too. A cluster across machines that
was made with `--no-tls` stays open to its network, as asked.

**Test.** `test_a_cluster_with_no_tls_takes_no_connection_that_another_account_carries`, in `tests/cluster/test_accounts.py`.
