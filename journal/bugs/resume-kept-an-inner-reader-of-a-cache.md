# A resume kept a call that summed a library's cache through another function

**Found by** a model-run tester (`resume_keeps_reader_of_whole_cache`).

**How it showed.** It gave 1.5 for 4.5, with a notice and status 0.

**Cause.** Only a reader that the user's code named made a cache count in fingerprints.

**Fix.** It counts if the user's code names anything that leads to a function which takes the cache whole, whether or not that also fills it.
The notice is gone. To count every cache would run all calls again for a new colour in a plot.

**Cost.** In such a script, any other fill makes all later calls run again.

**Test.** `test_resume_repeats_a_reader_of_a_cache_that_is_warmer`.
