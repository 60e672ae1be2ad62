# A resume runs all calls in a `TemporaryDirectory` again

**Found by** a model-run tester.

**How it showed.** Members kept their intermediate files in the script's `tempfile.TemporaryDirectory()`. An unedited resume
skipped none of six done tasks, and printed other values, with status 0. A call that reads a `NamedTemporaryFile` runs again too.
With `--reuse`, all six are skipped.

**Cause.** `Temporaries.make` in `paths/temporaries.py` gives the folder a recurring name only if `link.is_reusable`. Otherwise
the random name is in each call's fingerprint.

**Open.** `tests/open_bugs/scripts/resume_redoes_tasks_in_temporary_folder.sh` shows it.
