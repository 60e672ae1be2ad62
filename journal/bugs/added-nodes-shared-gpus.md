# Nodes that were added shared GPUs with the others

**Found by** a model-run tester (`added_nodes_share_gpus.sh`).

**It showed as** two calls on one device, after `up --nodes 2` and then `up --nodes 4`.

**Cause.** A node's part was worked out from the present number of nodes, while running nodes kept theirs.

**Fix.** A node locks a file for each device, in the cluster's directory, and goes without those that another has.

**Cost.** Added nodes have no GPUs until the machine's nodes restart. Nodes that run from separate copies of the directory do
not see each other's locks.

**Test.** `tests/sites/test_resources.py`.
