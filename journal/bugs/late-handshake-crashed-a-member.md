# A member crashed if it stalled while it connected

**Found by** a model-run test of the operator's tools, on 250 nodes that shared a few cores.

**How it showed.** The master of a job on a TLS cluster ended with a bare `ConnectionResetError`. A pause of 7 s as it dialled did the same.

**Cause.** When connecting is given up at some moments, uvloop keeps the future of the TLS handshake, and later gives it the
peer's hang-up. Nobody takes that error, so the loop reported it, and every error that it reports counted as a bug.

**Fix.** An `OSError` in a bare future is the network's. One in a task is still a bug. Nodes and heads share the rule.

**Test.** `tests/cluster/test_late_handshake.py`.

**Cost.** None. It may be what hung a run on 800 nodes, but that is not shown.
