# Under `--slurm`, a run never started again by itself

- **Found by** a model-run review. It was listed with no test.
- **Showed:** A call that could not run apart stopped the run, which "may have done what no undo reaches".
- **Cause:** The loss of any node counted as an outside effect. Under `--slurm`, a node with no cores gives way to its allocation, so every run loses one.
- **Fix:** Only the loss of a node that had been sent a task counts.
- **Cost:** None.
- **Test:** `test_a_run_starts_again_by_itself_for_a_call_that_cannot_run_apart` in `tests/cluster/test_demand.py`.
