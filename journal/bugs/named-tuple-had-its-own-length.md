# A named tuple with its own `__len__` crashed a call

**Found by** a model-run tester.

**How it showed.** JAX's `Rotation` as an argument raised a `TypeError`.

**Cause.** The table of tuples asked for its length.

**Fix.** It asks `tuple`.

**Test.** `named-tuple-has-no-length` in `tests/values/cases/edges.txt`.

**Cost.** None.
