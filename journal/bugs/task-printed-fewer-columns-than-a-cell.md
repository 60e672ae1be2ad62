# A task printed fewer columns than a cell

**Found by** a model-run tester (`task_prints_frame_without_its_columns`).

**How it showed.** In a notebook, a task's `print(frame)` had 14 of 18 columns.

**Cause.** pandas has another default for `display.max_columns` under a kernel, and only changes from the default were sent.

**Fix.** It is compared with the default of a worker.

**Cost.** None is known.

**Test.** `test_a_task_prints_as_many_columns_as_a_cell`, in `tests/insight/test_notebooks.py`.
