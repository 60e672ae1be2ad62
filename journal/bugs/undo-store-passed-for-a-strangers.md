# A name in the undo store passed for a stranger's replacement

- **Found by** CI, at e88db417: `tests/undo/test_random_changes.py::test_a_live_run_goes_back_to_any_call[32]` and `[40]`.
- **Showed:** The resume refused: the stopped job had changed a path under `aside/back-0`, "and so has someone else".
- **Cause:** Going back to a call moves files through slots in the store. `check_name` found another file at such a name than it had last seen. Since `replaced-file-passed-for-removed.md`, that counts as a stranger's replacement wherever the name exists, and makes a resume ask.
- **Fix:** ac8427b3: a name in the store never counts as replaced.
- **Test:** Those two seeds.
