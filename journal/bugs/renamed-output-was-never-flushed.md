# A renamed output was empty after a loss of power

- **Found by** a model-run tester: `renamed_output_is_never_flushed`.
- **Showed:** The script renamed a synced output, the job finished, and the power failed. The file had no bytes.
- **Cause:** `Unsynced` knew published files by name, and skipped names that were gone.
- **Fix:** If any name no longer leads to its inode, the whole file system is synced.
- **Cost:** One `syncfs` at the end of a job or cell that has renamed, removed or replaced a published file.
- **Test:** `tests/files/test_unsynced.py`.
