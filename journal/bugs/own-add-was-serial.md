# An accumulator's own `add` made its calls serial

**Found by** a model-run tester.

**How it showed.** An ensemble that 0.4.0 ran in parallel waited at each call.

**Cause.** A replay may no longer run the user's methods, since they could use the task's files or change its operands.

**Fix.** If a method only updates `self`, by the proof that covers functions, the task runs it on its recorder. One that
reads its fields, as a running mean does, still waits, as does an update of a part in a `try`.

**Test.** `own-methods-that-only-add-run-in-parallel` in `tests/conformance/cases/accumulate.txt`.

**Cost.** None is known.
