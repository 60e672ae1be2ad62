# A test counted on a small result being freed

- **Found by** CI: `tests/resume/test_stops.py::test_hash_seed_matters_only_to_calls_that_get_a_set[True]`.
- **Showed:** `spin_up` ran again once or twice, and the test wanted three times. The answer was right.
- **Wrong guesses:** The recent changes of `values/sets.py` and `client/drops.py`. Under load it failed 16 of 36 runs
  with them, and 4 of 12 at c57ca8d3, before them. Nor is the freeing merely late: two seconds before the kill did not help.
- **Cause:** The test is wrong. `spin_up` gets no set, and ran again only to remake a value that `step` had overwritten.
  A unit's small results share an extent, which stays while any is needed, and timing decides which calls form a unit.
  With a barrier after each `spin_up`, so that it is a unit alone, it always ran three times.
- **Fix:** The script holds `spin_up`'s results, and the test requires that it does not run again at all.
