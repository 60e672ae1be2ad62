# `x += y; return x` was taken to return its argument

**Found by** a model-run test of values in memory.

**How it showed.** With a sparse or united `y` the result lacked the term, or its units.

**Cause.** `+=` on an array makes a new object if the operand takes the operator over.

**Fix.** The result is the argument outright only if the operands are constants, or named numbers and arrays. A named
operand that may take over makes the call wait. Otherwise a further task compares the result with the array, and refuses
the script if they differ.

**Test.** In `tests/script/cases/shortcuts.txt`: `operand-takes-over-the-operator`,
`unseen-operand-takes-over-the-operator`, `unseen-operand-keeps-the-array`.

**Cost.** One more task for each such call whose result is used. A correct script is still refused if the operand is
computed in the task, or is a pending result.

**Rejected.** Waiting whenever in doubt would make most ensembles of such steps serial.
