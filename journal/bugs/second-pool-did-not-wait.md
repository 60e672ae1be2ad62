# A second process pool did not wait for earlier calls

- **Found by** a model-run tester: `second_pool_misses_outputs`.
- **Showed:** Its `glob` missed a task's file.
- **Cause:** A running fork server raises no audit event, and nor does `spawn` before Python 3.14.
- **Fix:** `BaseProcess.start` reports one.
- **Cost:** Such a process now waits for earlier calls, as a forked one does.
- **Test:** `second-pool-of-a-fork-server-finds-outputs` in `tests/conformance/cases/process.txt`.
