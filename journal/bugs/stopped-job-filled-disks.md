# A stopped job filled the disks with third copies

**Found by** a model-run test of the operator's tools.

**How it showed.** They took the nodes' reserves, and another job was stopped for full disks.

**Cause.** A caretaker knew nothing of room, and erases nothing.

**Fix.** It asks the heads for the nodes' room, stays out of the reserves, and adds third copies only if all
fit in a quarter of the rest. It still gives none up.

**Test.** `tests/cluster/test_third_copies.py`.

**Cost.** A large stopped job keeps two copies, not three.
