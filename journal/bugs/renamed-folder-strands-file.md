# A file came back under its folder's old name

- **Found by** a model-run test of the script's files.
- **Showed:** A folder was renamed while a write in it was pending. It kept a dangling link.
- **Cause:** Files went back by absolute path, over any job's placeholder.
- **Fix:** The run looks for its own placeholder in renamed neighbours, and says so if it must make the folder again.
- **Test:** `tests/files/test_journal_faults.py`.
- **Cost:** None.
