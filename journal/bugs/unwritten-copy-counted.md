# A copy that had never reached the disk counted, and a bad sector failed a task

- **Found by** a model-run test of the core.
- **Showed** as a done value lost with one disk; and as `OSError` or SIGBUS from a task whose input had a sound copy.
- **Cause.** After a failed sync Linux keeps the pages as clean, so the restarted node's check read them from memory. A
  worker took only a missing or empty file for damage.
- **Fix.** A check syncs each file and drops its cached pages first. Any error in reading an input is damage, and a mapped
  input is paged in by `madvise`, which returns an error where a read would raise SIGBUS.
- **Test.** `tests/runtime/test_bad_sectors.py`.
- **Cost.** A node that returns reads its copies from the disk, even if they were cached.
