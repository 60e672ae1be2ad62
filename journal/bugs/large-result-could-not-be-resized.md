# A large result could not be resized in place

**Found by** a model-run tester (`large_result_cannot_be_resized`).

**How it showed.** NumPy said that it did not own its data.

**Cause.** A large array uses the memory that it was decoded from.

**Fix.** The script's `resize` first moves it into memory of its own. A task's `resize` of its argument still fails, as does its
test of `base`: `view_keeps_its_base`.

**Cost.** None is known.

**Test.** The case of that name in `tests/values/cases/objects.txt`.

Giving a task a copy of each large block did not change `base`, since the array is still made over that block. A view's true
base could be had only by sending all of it.

A later attempt copied each large array as it was unpacked. That made `base` None for a new array, at twice the memory for every large
input, and a slice still passed for a whole array. To tell them apart takes a flag in the stored form, and so new fingerprints for
stored jobs. It was taken back. It also showed that two overlapping arrays that a task only reads arrive apart, as they did in 0.4.0:
`read_views_share_no_memory`.
