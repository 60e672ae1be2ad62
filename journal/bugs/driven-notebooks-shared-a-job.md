# Notebooks that another one ran shared its job

- **Found by** a model-run tester.
- **Showed:** One removed another's rows, or was refused as running.
- **Cause:** Their kernels inherit `JPY_SESSION_NAME`.
- **Fix:** A name that the kernel's parent began with too is ignored. `!ipython` still inherits it.
- **Cost:** Such a kernel has no job to resume unless `TESSEL_JOB` names one.
- **Test:** `tests/insight/test_notebook_files.py`.
