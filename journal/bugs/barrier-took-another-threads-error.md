# A barrier took another thread's exception

- **Found by** a model-run tester: `barrier_takes_other_threads_error`.
- **Showed:** A sound member of a thread pool failed with its neighbour's error.
- **Cause:** The barrier raised the earliest unseen failure, though a call was waiting to hand it to its own handler.
- **Fix:** The barrier lets that call end first, and begins again.
- **Cost:** None.
- **Test:** `barrier-leaves-another-threads-error` in `tests/conformance/cases/process.txt`.
