# A large result could not be resized in place

**Found by** a model-run tester (`large_result_cannot_be_resized`).

**How it showed.** NumPy said that it did not own its data.

**Cause.** A large array uses the memory that it was decoded from.

**Fix.** The script's `resize` first moves it into memory of its own. A task's `resize` of its argument still fails, as does its
test of `base`: `view_keeps_its_base`.

**Cost.** None is known.

**Test.** The case of that name in `tests/values/cases/objects.txt`.
