# A renamed output is empty after a loss of power

**Found by** a model-run tester.

**How it showed.** A task wrote a file and called `fsync`. The script synced it and gave it its final name, and the job ended with
status 0. After a loss of power the file was empty, and the job had been erased. So were the files of a renamed folder, even one
that had replaced an old folder, and a file that was hard-linked and then removed. With no rename, or under `--sequential`, the
files are whole.

**Cause.** `Unsynced` in `paths/placing.py` remembers published files by name, and `flush` skips names that are gone.
`Run._sync_results` in `undo/running.py` covers only changes of old paths, and not what lies inside a moved folder. A task's own
`fsync` does not reach the published file.

**Open.** `tests/open_bugs/scripts/renamed_output_is_never_flushed.sh` shows it.
