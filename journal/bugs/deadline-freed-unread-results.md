# A loop that ended at a deadline freed done results

- **Found by** a model-run tester.
- **Showed:** The resume ran three of four done members again.
- **Cause:** Every drop counted once the script had called another task.
- **Fix:** A future that has outlived a wait, and that no call has got, stays until a good end or until the nodes are short of room. One that a call has got is still freed: it looks like any spent state of a model, and keeping those would store every history whole. That stays open, as `deadline_frees_results_that_tasks_read`.
- **Cost:** Room for results that a script holds and never reads, and a set's entry for each live version that a call has got.
- **Test:** `tests/resume/cases/deadline_frees_done_results.sh`.
