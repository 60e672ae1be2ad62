# A renamed notebook shared its job with the next new one

- **Found by** a model-run tester: `renamed_notebook_shares_its_job`.
- **Showed:** A new `Untitled.ipynb` undid the renamed one's rows, and that one did not resume.
- **Cause:** Jupyter's name for a kernel is fixed at its start.
- **Fix:** `TESSEL_HOME/notebooks` has each file's job, by inode and time of birth. An open job follows its file within the folder, and a
  newcomer gets another name.
- **Cost:** A small file for each notebook. A rename before `import tessel` is not seen, nor any on a file system without times of birth.
- **Test:** `tests/insight/test_notebook_files.py`.
