# A seed imported above Tessel was not seen

**Found by** a model-run test of values and output.

**How it showed.** Tasks drew unseeded numbers after `seed(1)`.

**Cause.** The script held the function from before it was wrapped.

**Fix.** Such names in the user's modules are given the wrapper, so the draw is refused like any other from a seeded
stream.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** None.
