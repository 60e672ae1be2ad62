# A resume kept a call that had summed a library's cache

**Found by** a model-run tester (`resume_keeps_reader_of_whole_cache`).

**How it showed.** After an edit that filled one more key, the resume gave 1.5 for 4.5.

**Cause.** Keyed fills are not in fingerprints, so that a warmer cache repeats nothing.

**Fix.** They count if the user's code names the cache, or a function that reads it without filling it. A reader that is a method,
or lies deeper, is still missed, and the open bug's script now has one.

**Cost.** In such a script, any other fill makes all later calls run again.

**Test.** `test_resume_repeats_a_reader_of_a_cache_that_is_warmer`, in `tests/ambient/test_installed.py`.
