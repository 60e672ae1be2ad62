# Printing 2 GiB, or naming many inputs, passed a message's limit

**Found by** a model-run stress test.

**It showed as** a crashed task, or a job that stopped and blamed the workers.

**Cause.** `marshal` takes no string of 2 GiB. And a node named a whole path for each input.

**Fix.** Printed text is cut into strings of 1 GiB. Each file is named once.

A million inputs also silenced the members, again and again. Stack dumps showed single calls into C, in which no keep-alive can be
sent: 10 s to decode the unit on its node, and 2 to 4 s for each full garbage collection, there and in the master. Fetching in
slices, and more patience during a huge frame, had not cured that. Now the master *braces* itself and the node before it sends a
unit of 100,000 extents or more: their keep-alives ask all of their peers for one more second for each 20,000.

**Test.** `tests/runtime/test_workers_limits.py`, and `test_members.py` for bracing.

**Cost.** A report with over 1 GiB of text has a form that 0.2.0 cannot read. For ten times its grace, a braced
member that is paused or cut off is missed that much later.
