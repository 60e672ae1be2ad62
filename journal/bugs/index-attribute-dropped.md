# An attribute of a pandas `Index` did not reach tasks

**Found by** a model-run review of earlier fixes.

**How it showed.** A task did not find `years.calendar`.

**Cause.** An index's pickle has no state.

**Fix.** Added attributes are its state, as for a frame.

**Test.** `attribute-of-an-index` in `tests/script/cases/side_effects.txt`.

**Cost.** None.
