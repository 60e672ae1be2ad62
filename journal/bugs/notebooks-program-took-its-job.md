# An `ipython` that a notebook started took the notebook's job

- **Found by** a model-run tester.
- **Showed:** The two were one job, so one refused or could undo the other.
- **Cause:** It inherits `JPY_SESSION_NAME`, and the server's `JPY_PARENT_PID`, so it looked like the kernel itself.
- **Fix:** Where Jupyter has started a kernel, only a kernel takes the name.
- **Test:** `test_an_ipython_that_a_notebook_starts_is_another_job`, in `tests/insight/test_notebook_files.py`.
