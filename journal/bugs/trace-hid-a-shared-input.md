# A harmless trace in an input hid that a result shared it

**Found by** a model-run tester (`region_of_result_misses_update`, `view_beside_cached_property_misses_update`).

**How it showed.** A task returned `field.sel(...)` of another task's result, and a third changed the field in place. The region
kept the old values, with status 0.

**Cause.** An input in which reading had filled a cache was dropped from the call's table, so that no later task would reuse it.
The search for shared parts used that table too.

**Fix.** It stays until the call has ended. These scripts now get the refusal for a changed part that two results share, which is
listed.

**Cost.** None is known.

**Test.** The cases of those names in the two `sharing.txt` tables.
