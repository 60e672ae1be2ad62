# Going back to a call still lost some bytes

- **Found by** a model-run tester: `spared_file_loses_earlier_result`, `edit_overwritten_after_failed_call`, `going_back_passes_for_removal`.
- **Showed:** A file that was spared for a stranger had lost its line-by-line content. An edit between two of the script's later writes was nowhere. `discard` deleted an earlier run's result.
- **Cause:** A spared file's before-images went with the run, which the first fix had brought about. A stranger's bytes got none. Going back passed for the script's own removal.
- **Fix:** A stranger's change begins a step. What a spared file held at the call, and after each such change, is saved. After going back, no leftover counts as removed.
- **Cost:** A before-image after each stranger's change.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
