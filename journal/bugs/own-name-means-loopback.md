# A machine's own name meant loopback

**Found by** a model-run test of shared clusters.

**How it showed.** With `ash` at 127.0.1.1 on `ash`, as on Debian, a single head or a script there could not
be reached from other machines.

**Cause.** Each took its address from a connection to its own machine.

**Fix.** `up` asks the other machines how they see this one. A master chooses its address as nodes do.

**Test.** `tests/cluster/test_down.py` and `test_own_address.py`.

**Cost.** One more round of ssh when such a cluster is made.
