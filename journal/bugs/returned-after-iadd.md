# `x += y; return x` was taken to return its argument

**Found by** a model-run test of values in memory.

**How it showed.** With a sparse or united `y` the result lacked the term, or its units.

**Cause.** `+=` on an array makes a new object if the operand takes the operator over.

**Fix.** The result is the argument outright only if the operands are constants, or named numbers and arrays. An
operand that may take over, or that comes from a named value that may, such as a frame's column, makes the call wait.
An `Accumulate` is always its own result. Otherwise a further task compares the result with the array, and refuses
the script if they differ.

**Test.** In `tests/script/cases/shortcuts.txt`: `operand-takes-over-the-operator`,
`unseen-operand-takes-over-the-operator`, `unseen-operand-keeps-the-array`. A model-run review found that the first fix
refused columns and accumulators: `column-takes-over-the-operator`, `accumulator-is-returned`.

**Cost.** One more task for each such call whose result is used. A correct script is still refused if the operand is
made in the task from other things, or is a pending result.

**Rejected.** Waiting whenever in doubt would make most ensembles of such steps serial.

## Since 0.3.0

If an operand comes from SciPy's sparse matrices, pandas, xarray, pint or Astropy, by the task's text or by that of
the task which makes it, the line's calls wait until one has given the array back. That costs one wait for such a
line. The tests are `unseen-operand-takes-over-the-operator`, and `operand-is-a-pending-frames-column` in
`tests/script/cases/written.txt`. An operand that a helper makes is still refused.

Two names for an unsynced result that is stepped twice are still refused. Only its value says whether `+=` keeps it,
and waiting for that would hold up every `final = run(spin_up())`.
