# A looping link made a run's end fail

- **Found by** a model-run tester: a probe of file operations.
- **Showed:** A raw `OSError` 40, for a path below a folder that a looping link had replaced.
- **Cause:** Only two errors of `lstat` counted as a missing file.
- **Fix:** So does this one.
- **Cost:** None.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
