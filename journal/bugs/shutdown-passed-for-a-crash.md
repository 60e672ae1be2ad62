# A kernel's shutdown passed for a crash

- **Found by** a model-run tester: `restart_button_undoes_finished_cells`, `mended_cell_leaves_job_unfinished`.
- **Showed:** After an ordinary restart, `import tessel` undid the whole last session.
- **Cause:** Jupyter kills a kernel 2.5 to 5 s after asking it to stop, and finishing took longer. Or a misuse that a cell had shown was
  raised again at the exit, and left the job unfinished.
- **Fix:** The request itself is stored first (`Run.make_final`), so the next kernel completes the commit. An error at the exit no longer
  stops or undoes the files. A cell's end forgets the misuses that it has shown.
- **Cost:** If the kill comes before the heads have finished the job, the next kernel still skips its done tasks.
- **Test:** `tests/insight/test_notebook_files.py`.
