# A cache that a setter had emptied passed for a generator

**Found by** the developers, once. It had no test.

**How it showed.** After `set_cells(3)`, tasks were said to draw from a generator, and ran in the script.

**Cause.** A call with an integer may be a seeding, and whatever it would put back counted as a draw.

**Fix.** Plain data in a place that the call leaves as `None` is a cache. An integer or another object there may be a generator's state, so that run still starts again.

**Cost.** None.

**Test.** `setter-of-a-number-empties-a-cache`.
