# `--keep` kept nothing behind a link, and kept a killed dry run

- **Found by** a model-run tester: `keep_of_linked_folder_keeps_nothing`, `killed_dry_run_is_kept`.
- **Showed:** A model began again from year 0, or skipped ten years.
- **Cause:** A kept link stood only for itself. Keeping did not ask whether the standing run was a rehearsal.
- **Fix:** A link's target is kept too, and a path that matches no change is named. A rehearsal is withdrawn first, also by `--fresh` and `discard`.
- **Cost:** None.
- **Test:** `tests/resume/test_doubtful_files.py` and `tests/undo/test_leftovers.py`.
