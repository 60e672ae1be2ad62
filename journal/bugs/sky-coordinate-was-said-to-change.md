# Reading a `SkyCoord` was refused as a change

**Found by** round trips of fifty objects, after the fixes of other pickles. They also showed that a lone column lost its groups, which is now `Unfit`.

**How it showed.** A task that read `coordinate.ra` was said to have changed its argument. So was one that got any astropy table,
and filled some other cache.

**Cause.** A frame keeps its representations in a public `cache`. Weak references could not be compared. An attribute that a
descriptor keeps counted as set.

**Fix.** A library's `cache` is one. Weak references are compared by what they refer to. A descriptor is read on the untouched
copy too. Any other change in a library's object is `Unfit`, unless that is a frame, dataset, matrix, tensor or generator.

**Cost.** None is known.

**Test.** `astropy-fills-its-caches`, in `tests/libraries/cases/traces.txt`.
