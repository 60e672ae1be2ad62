# A task's changes were taken for caches

**Found by** a model-run test of values in memory.

**How it showed.** Members drew the same numbers from a generator in a `cached_property` or a `functools.cache`. A
`defaultdict` lacked the keys that tasks had looked up.

**Cause.** New cached values and default entries were excused. Of a function's cache, only generators one level down
were checked.

**Fix.** The generators are refused. A worker checks every generator, array, list and dict in what its caches keep, after
each task. An object's private dict that starts empty is taken for its memo, and is not checked. The `defaultdict` is
still open.

**Test.** In `tests/script/cases/shortcuts.txt`: `generator-in-a-cached-property`, `cached-seeds-are-spawned`,
`cached-array-is-scaled`. Also `cached-table-has-a-row-changed` and `cached-object-has-a-memo`.

**Cost.** Those checks. Scripts are refused in which the change did no harm. An array in a new `cached_property` is
still not checked.

**Rejected.** Computing the property again to compare: that repeats its side effects. Refusing a `defaultdict`'s new
keys, or a memo's: a model-run review showed that this stops ordinary, correct scripts. It also found that a Python call
for each row made look-ups in a cached table 20 to 100 times slower, so rows go straight to the compiled digest.

## Since 0.3.0

An argument acts as `ReadWrite` if the task's code, or a method or helper that it calls, changes the value of one of
its cached properties or draws from it. Such calls run in order. A change that the text does not show is still lost:
refusing all would stop scripts whose cached work array does no harm.

A private dict is no memo if its class stores `len` of it, or adds to entries that it reads. A change to it is then
refused. No right answer is in reach, since the object lives in a worker's cache, which no call names.

**Tests.** The cases `cached-property-*` and `cached-object-*` in `tests/script/cases/written.txt`.

A model-run review found that memos which complete a new entry in place were refused, and that `+=` on a cached number
made calls serial. Now only an update that every call of the method makes counts, and `+=` does not count for a value
that the text shows to be constant.

It also found two more serial scripts. If a property is arithmetic on the object's attributes, each call now looks
whether those are numbers. An `add` whose result is used does not count if the property's text makes a pandas object.
The tests are `arithmetic-on-cached-properties` in `tests/conformance/test_parallelism.py`, and the case
`cached-property-is-a-number-or-an-array`.

## Since 0.3.1

A global is written too, as a further argument, if the code draws from its cached property or updates items of it. Such
calls run in order, with a notice. Counting every change was tried: a model-run review showed correct scripts made serial,
and refused if the object also cached an open file. Other changes to a global's property are still lost. The test is `global-keeps-changes-in-cached-properties`.
