# A rehearsal deleted a download

- **Found by** a model-run tester: `rehearsal_deletes_moved_download`.
- **Showed:** `--dry-run` and `--check` deleted the only copy of a file that the script moved in from `~/.cache`.
- **Cause:** What comes from an untracked place counts as new, and a rehearsal drops what is new.
- **Fix:** A rehearsal ends before it moves, removes or opens to write an untracked file that is older than itself and not empty.
- **Cost:** A library that updates its cache ends a dry run's count there.
- **Test:** `tests/undo/test_nothing_is_lost.py`.
