# `len` missed a task's reshaping of an array

**Found by.** A model-run tester, with `len_misses_tasks_reshape` and `reshaped_array_has_old_shape`.

**How it showed.** `len` was 2 for 24.

**Cause.** A written array gives its layout without waiting, and that was checked only if it was synced later.

**Fix.** A call waits if its code, or a function that it names, assigns to `shape`, `dtype` or `strides`, or calls
`resize`, on what it has not made itself. Making every `len` and every view wait would serialize all updates of rows. A
library that reshapes in place is still found only at a sync.

**Test.** The cases of those names in `tests/script/cases/written.txt`.
