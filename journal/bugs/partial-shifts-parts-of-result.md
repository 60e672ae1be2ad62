# A partial shifted the parts of a result

**Found by** a model-run tester of everyday scripts.

**How it showed.** A task returned its settings with its result, and the lower bounds came back as the upper ones. The
status was 0. A returned Dask array raised `invalid partial state`.

**Cause.** `worker/sharing.py` numbers an output's objects, and `_meetings` then asks each source for its `__dict__`.
That makes one for a `partial`, whose pickle then has one more object. So the sync puts the script's own objects in at
the wrong numbers.

**Open.** `tests/open_bugs/scripts/partial_shifts_parts_of_result.py` shows it.
