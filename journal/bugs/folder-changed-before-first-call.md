# A change of folder before the first call stopped the job

- **Found by** a model-run tester: `folder_changed_before_first_call`.
- **Showed:** A task's undeclared file was said to be in a folder that the job had left.
- **Cause:** `OldFolders` took the import's folder for the job's.
- **Fix:** It is given the folder in which the job started.
- **Cost:** None.
- **Test:** `tests/insight/test_notebook_files.py`.
