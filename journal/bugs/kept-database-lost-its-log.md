# A kept database lost its committed rows

- **Found by** a model-run tester: `keep_database_loses_its_rows`.
- **Showed:** After a kill, `--keep results.db` gave an empty database.
- **Cause:** Its rows were in `results.db-wal`, which was undone and then deleted.
- **Fix:** SQLite's and DuckDB's side files are kept with their database. Any other that may be one is asked about. After `--keep PATH`, no leftover is deleted for having been removed again.
- **Cost:** None.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
