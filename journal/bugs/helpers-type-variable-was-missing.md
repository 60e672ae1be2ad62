# A helper module's `TypeVar` was missing in workers

**Found by** the developers, from a report that a script timed out with Dask on `PYTHONPATH`.

**How it showed.** A task that used a generic class of the user's module could only run in the script.

**Cause.** cloudpickle named the variable in its module, of which a worker has only what tasks name.

**Fix.** It travels by value. A copy of Dask with no `dist-info` is still the user's code. Its script takes about a minute to pack that, fails on a class whose `__name__` is a property, starts again, and is right.

**Cost.** None.

**Test.** `helper-module-has-a-generic-class`.
