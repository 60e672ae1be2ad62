# Work that was written in place was neither restored nor saved

- **Found by** a model-run tester: `edit_drops_work_written_in_place`.
- **Showed:** A run filled half of an existing HDF5 file. After an edit to do the other half, the first was gone.
- **Cause:** The store has only the changed blocks, and nothing handled a file that the later run had changed too.
- **Fix:** Unless the file again has each byte that the stopped run changed, that run's version is rebuilt from the later runs' before-images, and saved. With no room, only its blocks are.
- **Cost:** A copy of the file, also after a plain resume where a header counts changes, as SQLite's does.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
