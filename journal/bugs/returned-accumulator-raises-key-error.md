# A task that returned its accumulator raised `KeyError: 'borrowed'`

**Found by** a model-run test of values in memory.

**How it showed.** With `total += data["a"]; return total` on an `Accumulate` array.

**Cause.** The log is finished once for the result and once for the argument, and each time got a last step.

**Fix.** That step is added to a copy.

**Test.** `accumulator-is-returned-with-a-borrowed-operand` in `tests/script/cases/side_effects.txt`.

**Cost.** None. The result is the array itself, where xarray's `+=` would give a `DataArray` over it.
