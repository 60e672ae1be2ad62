# Threads found an array without its trap

**Found by** model-run tests of values in memory, and a model-run review.

**How it showed.** Threads that each stepped one row lost most updates. Threads that only read got last year's values.

**Cause.** The trap came off for slicing, and before a sync had copied the new contents in.

**Fix.** Slicing is one compiled step that no thread can interrupt. A sync fills ordinary arrays behind their traps, and
leaves their owner's on. Views are collected until no new one appears.

**Test.** `tests/script/test_traps_and_threads.py`.

**Cost.** None measured. Other objects still lose their trap while a sync fills them.
