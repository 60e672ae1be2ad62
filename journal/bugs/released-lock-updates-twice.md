# A resume repeated the updates made under a lock file (open)

**Found by** a model-run review of other fixes.

**Cause.** Not traced. The lock probably passes for a done-marker around a program, so the updates stand, though `finally` removes it.

**Tried.** Nothing, for lack of time.

**Test.** `released_lock_updates_twice`, an expected failure.
