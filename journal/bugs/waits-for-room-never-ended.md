# Two waits for room never ended

**Found by** a model-run test of the core under faults.

**How it showed.** A job waited for ever, and said nothing of disks: when a node had no room for its folder, and when an update of a
large folder needed a second copy of the old one that no node had room for.

**Cause.** Neither error reached the master, so no setback was counted.

**Fix.** The node answers `NoRoom`, or gives the error in its `Held`. Where the job cannot go on without it, that counts as a full
disk: room is made, and after 60 s with nothing done the job stops, resumably, and names the node.

**Cost.** A new message, and a new optional field.

**Test.** `tests/runtime/test_no_room.py`.
