# `drain` left outputs behind when the heads' records were old

**Found by** a model-run tester (`drain_trusts_old_records.sh`, `drain_of_dead_node_ignores_unknown_job.sh`).

**It showed as** a job that needed `--fresh` once the latest records were back.

**Cause.** A caretaker moved only the packs that the ledger named, and did not compare the ledger with the nodes' marks. A
job with no record counted only on live nodes.

**Fix.** A caretaker stops at a mark that the ledger lacks, and `drain` runs one for each stopped job before it begins. Heads
list the unknown jobs of nodes that have left too.

**Cost.** A pass of repair before a drain. A job that has lost records gets no repair. A dead node that the head has never
heard from can still hold an unknown job.

**Test.** `tests/cluster/test_drain.py`.
