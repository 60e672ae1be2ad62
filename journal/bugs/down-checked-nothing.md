# `down` stopped too little, or something else

**Found by** model-run tests of the operator's tools and of shared clusters.

**How it showed.** It said "is down" from another login machine, or through a link, with every member running.
It stopped another cluster at the same path, and killed a process that had a container's id for a node. `up`
of a renamed directory made an empty cluster on the other machines.

**Cause.** It trusted the host name and process id in `run/`, and the caller's path on other machines.

**Fix.** It signals only a process that has the locked file open, and fails if a lock is still held or a head
with a fixed port still answers. The settings record the path that ssh first used, and each request carries
the key.

**Test.** `tests/cluster/test_down.py`.

**Cost.** `cluster.json` has a new field, `directory`. An older cluster gets it at its next `up`, which must
use the old path.
