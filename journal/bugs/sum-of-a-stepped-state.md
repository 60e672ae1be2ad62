# A sum ran ahead of the state that it added

**Found by** a model-run test of values in memory.

**How it showed.** `sum(step(state) for ...)` added the last state four times.

**Cause.** The generator was run ahead of a result that stood for its argument, which later calls wrote.

**Fix.** It runs ahead only of results that have no value yet.

**Test.** In `tests/script/cases/shortcuts.txt`: `sum-of-a-state-that-each-step-returns`.

**Cost.** Such a sum waits for each call.
