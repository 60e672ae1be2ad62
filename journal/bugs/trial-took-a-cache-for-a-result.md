# A trial took a library's cache for part of a result

**Found by** a model-run tester (`nullable_column_stops_job`).

**How it showed.** Pure tasks on an `Int64` column were said to depend on what another process had left in pandas.

**Cause.** pandas shares one dtype object, whose `_cache` is pickled with each column. It is fuller in a used worker.

**Fix.** These trials' digests leave out the attributes of libraries' objects that every other comparison takes for caches.

**Cost.** A worker encodes the results of each task's first two calls once more.

**Test.** `pandas-nullable-column`, in `tests/libraries/everyday.txt`.
