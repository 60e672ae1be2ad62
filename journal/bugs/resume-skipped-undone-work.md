# A resume skipped work that it had undone

- **Found by** a model-run tester: `resume_skips_unpacking_cached_download`.
- **Showed:** An archive stayed in `~/.cache`, its unpacking was undone, and the resume ended with 0 and no data.
- **Cause:** With no edit, missed work gave at most a notice.
- **Fix:** The log names the untracked files that a run changes. A resume that misses undone work is withdrawn, and asks, if it has not repeated such a change. So is one that made none of the files, unless the stopped run had missed them too.
- **Cost:** A script that writes an untracked file only once, and also leaves a checkpoint that it does not need again, is asked about.
- **Test:** `tests/undo/test_leftovers.py`.
