# `tessel why` left most of the time of storing unexplained

**Found by** repeating the tests of `tessel why` on a busy machine.

**How it showed.** For tasks that do nothing but return 2 MB, it blamed storing for 28% of the time and nothing for the rest,
so `test_the_worst_limit_is_named_with_its_line[storing]` never saw its 30%.

**Cause.** Only the worker's own share was counted, and not its wait for the node to store the last output.

**Fix.** That wait counts as storing, for units that spend longer on their data than in their functions. Under the same load
the share went from 29 to 32% to 72%.

**Test.** That one, under load.

**Cost.** None.
