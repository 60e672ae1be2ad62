# An interrupted cell's files stayed pending

- **Found by** a model-run tester.
- **Showed:** The user deleted them, and `exists` was still true in the next cell.
- **Cause:** Files were published only as a cell ended.
- **Fix:** A thread publishes them between cells.
- **Cost:** A file that waits behind an unfinished earlier call is still pending.
- **Test:** `tests/insight/test_notebook_files.py`.
