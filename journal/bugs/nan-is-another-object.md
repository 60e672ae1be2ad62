# `np.nan` came back as another object

**Found by** a model-run test of values in memory.

**How it showed.** `x is np.nan` and `np.nan in results` were false for a result.

**Cause.** Floats travel as their bits.

**Fix.** `numpy.nan` and `math.nan` travel by name: in a job whose files have such a test when it starts.
Marking them in every job would have changed the fingerprints of jobs that earlier releases began, and slowed every
column of strings with gaps.

**Test.** `nan-keeps-its-identity` in `tests/script/cases/side_effects.txt`.

**Cost.** A list with such a NaN is decoded item by item. One that an `Accumulate` task appends is still a copy.
