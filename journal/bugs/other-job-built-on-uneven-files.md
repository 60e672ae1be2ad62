# Another job, a copy or `--fresh` built on files that were ahead of their tasks

- **Found by** a model-run tester: `other_argument_builds_on_stopped_run`, `copy_trusts_marker_without_its_work`, `fresh_skips_updates_of_one_file`.
- **Showed:** A counter, a marker or one file's updates had got ahead of other work as a run stopped. The next job skipped that work, with status 0.
- **Cause:** Another job was only warned, at its end. A copy was checked only for updates, and `--fresh` only for markers.
- **Fix:** Another job stops at its first update of such a file, or is withdrawn at its end if it used such a marker. A copy asks about markers too. `--fresh` asks if calls were updating several paths.
- **Cost:** These also ask where the files happen to be even.
- **Test:** `tests/resume/test_doubtful_files.py`.
