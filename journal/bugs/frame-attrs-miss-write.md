# A frame's `attrs` missed a task's write

**Found by** a model-run test of values in memory.

**How it showed.** `notes = frame.attrs` stayed empty after a task had added to it.

**Cause.** pandas copies the dict as it unpickles, and the dict was no member of the written frame.

**Fix.** The decoded dict is put in as it is, and is a member if anything else holds it.

**Test.** `frame-attrs-have-another-name` in `tests/script/cases/side_effects.txt`.

**Cost.** None measured.

## Since 0.3.0

What lies inside `attrs`, in pandas or xarray, is a member too if anything else holds it. The tests are
`frame-attrs-item-misses-write` and `attrs-hold-things-with-other-names` in `tests/script/cases/written.txt`.

**Cost.** Writes to two frames whose `attrs` share a list wait for each other.
