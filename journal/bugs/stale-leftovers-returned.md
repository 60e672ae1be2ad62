# Stale files returned after an edit

- **Found by** a model-run tester: `cleared_folder_gets_stale_outputs_back`, `deleted_outputs_come_back`, `replaced_store_gets_old_chunks`, `removed_files_return_after_move`.
- **Showed:** A broken model's outputs were back in a folder that the script or the user had cleared, and old chunks in a Zarr store.
- **Cause:** A leftover returned unless a later run had removed it, and the undo had left nothing to remove.
- **Fix:** It returns only if no later run could have met it, and only from the last run that made it. See [the decision](../leftovers-that-were-met.md).
- **Cost:** More is saved in place of returning. The log has a record for each declared path.
- **Test:** `tests/undo/test_leftovers.py` and `tests/resume/test_doubtful_files.py`.
