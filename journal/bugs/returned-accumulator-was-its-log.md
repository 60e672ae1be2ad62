# A returned accumulator was its log, or had the wrong class

- **Found by:** a model-run test of values in memory
- **Showed as:** `total += x; return total` gave the bytes of the log for a list, a series or an unsynced array. With
  a `DataArray` for `x` it gave the array.
- **Cause:** The task returns its recorder. The script put the argument in its place only for a plain array, and then
  whatever the operand.
- **Fix:** A built-in container is its own result too. Any other call whose result is used, and may hold the recorder,
  acts as `ReadWrite`. So does one whose operand may take the operator over.
- **Test:** `accumulator-keeps-its-class` and `any-accumulator-is-returned` in `tests/script/cases/written.txt`.
- **Cost:** Those calls run in order.
- **Left:** An operand that takes over, and comes from a helper or through two tasks, still gives the array.
- **Narrowed:** A model-run review found that `total += series.mean()` made every call wait. For a series of numbers,
  only the line's first call now does. The test is `returned-accumulator-of-means` in
  `tests/conformance/test_parallelism.py`.

## Since 0.3.1

Following what the user's helpers return gave the right class for `x += load(); return x`. A model-run review showed that it
made the first call of correct scripts wait, wherever a helper names xarray or pandas. That is undone, and the bug is open.
