# A write to a cached `np.empty` array was lost

**Found by** a model-run tester (`write_to_cached_empty_array_is_lost`, `later_task_misses_write_to_cached_empty_array`).

**How it showed.** A task filled a cached work array, and the script found zeros in it, with status 0. In CI,
`test_a_work_array_may_begin_with_any_bytes` failed 2 runs of 100.

**Cause.** Changes to an entry travel as the cells that differ from the entry as it was made. NumPy reuses the block that was
freed last, so a new array often holds the very numbers that the task then writes.

**Fix.** NumPy's allocator gives zeros during every fill, in workers and in the script. That does not reach other fills that
differ between processes, such as an unseeded draw; see [those](random-entry-differed.md).

**Cost.** A fill's arrays come from `calloc`.

**Test.** `test_a_work_array_may_begin_with_the_bytes_that_a_task_writes`.
