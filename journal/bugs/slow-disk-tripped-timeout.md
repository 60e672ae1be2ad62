# A slow disk tripped a timeout

**Found by** a model-run tester, with `slow_disk_trips_timeout`.

**It showed as** a total of 4 for 6, from a script that skips failed members.

**Cause.** A stall was excused only after 0.25 s.

**Fix.** That threshold is gone. A task whose waits for a disk keep ending is charged only its time on a core meanwhile.

**Cost.** A task that loops for ever in reads or writes times out later.

**Test.** `tests/runtime/test_stalled_disk.py`.
