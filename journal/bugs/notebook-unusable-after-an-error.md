# A notebook was of no use after a refusal, a failed call or a stop

- **Found by** a model-run tester: `shown_figure_refuses_all_later_calls`, `failed_call_takes_old_result`,
  `stopped_job_swallows_cells_output`.
- **Showed:** Every later cell was refused. After `result = fit(-1)`, the old result was gone. After the job had stopped, `print` showed
  nothing.
- **Cause:** An objection was never cleared. The failed future had been assigned. Text waited behind a task that would never settle.
- **Fix:** A cell's end clears an objection that would be seen again (`object_once`), gives such globals their last sound values, and closes
  a stopped job's output. Objections about caches and libraries' state stay, since later calls could be wrong unseen.
- **Cost:** A global's earlier value lives until the cell ends. Attributes and items that were assigned a failed call are not restored.
- **Test:** `tests/insight/test_notebook_errors.py`.
