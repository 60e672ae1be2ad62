# Compiled code did not find a `Write` array's old values

- **Found by:** a model-run test of values in memory
- **Showed as:** A routine that keeps the larger of two values kept the smaller.
- **Cause:** The task had a blank, and a comparison with its NaN leaves no trace.
- **Fix:** Nothing tells such a routine from one that only fills. So an array that the code gives to a routine which
  is not the user's Python, before it has set every item, acts as `ReadWrite`.
- **Test:** `compiled-code-reads-write-argument` and `compiled-code-reads-a-pending-write` in
  `tests/script/cases/written.txt`.
- **Cost:** Such calls on one array run in order, and send its old contents. A first line `out[:] = 0` keeps them
  parallel.
- **Left:** An array that is passed as `out=`, or inside another object.

## Since 0.3.1

In a task that names compiled code, an array also acts as `ReadWrite` if it goes into a list, tuple or dict, or as `out=` to
one of the user's routines, before every item is set. The test is `compiled-code-reads-a-wrapped-argument`.
