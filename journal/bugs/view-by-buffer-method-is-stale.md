# A view through `__buffer__` misses a write

**Found by** a model-run tester of clients and connectors.

**How it showed.** `np.frombuffer(grid)` kept its zeros after a task had updated `grid`. `np.asarray(grid)` was right.

**Cause.** Probably that the view's base is the object and not its array, so the search for views misses it. Not traced.

**Open.** `tests/open_bugs/scripts/view_by_buffer_method_is_stale.sh` shows it.
