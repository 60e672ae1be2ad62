# Stopped jobs that nobody repaired

**Found by** model-run tests of the core and of the operator's tools.

**How it showed.** Nodes lost their disks 20 s apart, no copy was made, and done outputs were lost. It took either a cancelled
job whose script was still busy, or a first head that was cut off from the nodes.

**Cause.** A stopped master ignored every event but stayed connected, which kept caretakers out. And each head left all
jobs to the first, which saw no data.

**Fix.** A master that stops hangs up on the nodes and the heads. A job goes to the head that sees its data and the most
nodes. A caretaker that has made no copy for five minutes ends its pass, so that four stuck ones cannot keep all other jobs
waiting; that was found by reading, and has no test.

**Cost.** A head's overview has two more fields.

**Test.** `tests/cluster/test_live_jobs.py`.
