# On a low disk, an error that ended the script freed its task's inputs

**Found by** a model-run test of the core under faults.

**It showed as** a resume that ran 20 done years of a model again. The job stored a few kB, on a disk that others had nearly filled.

**Cause.** The inputs of a failure that has been raised in the script give way when disks run low. But it may not have been caught.

**Fix.** The latest failures keep theirs until the script has called another task and a write has failed, or writes have failed for 5 s.
A model-run review showed why the last is needed: a loop that only collects results calls no task, and its job stopped. And low disks make a job
give nothing up if it stores under 1 MiB and they would be as low without that; a failed write still does. With no such limit,
a model-run review found that the job ate the last of the disk, and the script's own write failed.

**Test.** Four in `tests/runtime/test_after_failures.py`.

**Cost.** A job may run one task at a time for longer, while its last caught failure's inputs fill the room.
