# A write to `ds[name]` did not reach the dataset

**Found by** a model-run test of values in memory.

**How it showed.** New values and attributes were lost. So was a write to a frame, for an array from its `to_numpy()`.

**Cause.** All inside a frame or dataset, but a dataset's arrays, was taken to be copied on a write.

**Fix.** A variable, its attributes, and an array that only one frame has, are members of the write if something else
holds them.

**Test.** In `tests/script/cases/shortcuts.txt`: `variable-of-a-dataset-is-written`, `array-under-a-frame-is-written`.

**Cost.** A second walk of each written frame or dataset. A frame's `attrs` and `index`, held apart, still miss the
write: pandas copies them when it unpickles.
