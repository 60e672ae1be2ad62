# A stopped job filled the disks with third copies

**Found by** a model-run test of the operator's tools.

**How it showed.** They took the nodes' reserves, and another job was stopped for full disks.

**Cause.** A caretaker knew nothing of room, and erases nothing.

**Fix.** It asks the heads for the nodes' room, stays out of the reserves, and adds third copies only if all
fit in a quarter of the rest.

Those that were there already still crowded a later job out. Now a node that gets into its reserve makes the head start a pass, at
most every 20 s, and the pass takes one spare copy of each pack from such a node. That is safe beside others who count copies:

- A master that attaches ends the caretaker's connection, and checks the node's copies after that.
- A node ignores the order while it has a second caretaker of the job.
- Only extents that the ledger has are erased, not packs, since a paused master's append may still land.
- The two copies that stay are whole, and on two machines if there are two.

**Test.** `tests/cluster/test_third_copies.py`.

**Cost.** A large stopped job keeps two copies, not three, and so does any on disks that run low. `Free` has an optional field.
