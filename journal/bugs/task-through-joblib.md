# A task could not be given to joblib

- **Found by:** a model-run test of values
- **Showed as:** `cannot pickle 'Link' object`, once the task had been called.
- **Cause:** The wrapper's closure held the job's connection.
- **Fix:** A pickled task leaves that out, and runs in place in a pool's process. Leaving it out was
  not enough alone: each process then started a job of its own, and failed on the rewritten code.
- **Test:** `handlers/called-task-is-pickled-by-a-library` in `tests/conformance/cases`
- **Cost:** None.
