# `--keep` went on from outputs that a loss of power had emptied

- **Found by** a model-run tester: `keep_takes_outputs_that_power_emptied`.
- **Showed:** A script skipped the outputs that existed, and finished with three empty files.
- **Cause:** Outputs got their names before their bytes were durable.
- **Fix:** In a run with `--keep`, each is synced first. After a lost machine, `--keep` and `--fresh` ask about the declared outputs of any other run, or about all its files if its tasks had undeclared ones.
- **Cost:** A sync for each output under `--keep`, and one of the file system for each folder. Files that a run with `--keep` has updated in place are asked about too (`tests/resume/test_doubtful_files.py`).
- **Test:** `tests/undo/test_disks.py`.
