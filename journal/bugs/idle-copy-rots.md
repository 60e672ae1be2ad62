# A damaged copy counted until something read it

**Found by** a model-run review of the known issues.

**It showed as** a result with one good copy, and no repair.

**Cause.** Nothing read idle data.

**Fix.** `node/scrubbing.py` reads it slowly, and tells the master what is damaged. The first version took
files that went during a read, as at a job's end, for damaged ones. So it reads twice, and checks that the job is still there.

**Test.** `tests/runtime/test_scrubbing.py`.

**Cost.** Up to 4 MiB/s of reads on each node, and a new message. A stopped job's repair waits for its caretaker's next
pass.
