# Changes to caches past a cap were taken not to matter

**Found by** a model-run tester, with `cached_frames_past_64_are_unwatched` and `cache_fills_past_256_repeat_their_rows`.

**It showed as** results that depended on scheduling, and 344 rows for 300, with status 0.

**Cause.** Only an entry's first 64 frames and a call's first 256 fills were watched.

**Fix.** Both caps are gone. So are three that were found by reading: on the objects of a call that may be a cache's keys, on a
lazy attribute's fields, and on the items that are searched for the job's folder.

**Cost.** Time in proportion to those numbers. Each fill now looks at the task's files and at its model's memory.

**Test.** `test_nothing_is_taken_on_trust` and the test after it, in `tests/residue/test_ordinary.py`.
