# An unfinished job was run over after an upgrade

- **Found by** a model-run test of the operator's tools.
- **Showed:** A job of 0.1.0 outside its script's folder, or of 0.2.0 on another cluster, or one that had taken up a kept job, got its updates twice. A result of 0.1.0 silently lost what it shared with its argument.
- **Cause:** Those releases recorded no folder and raised no flag. The flag was named after the kept job's first command. The old report's sharing was dropped.
- **Fix:** The names in 0.1.0's stash confirm its folder. Old journals in `TESSEL_HOME` stand in for a flag. The flag has the run's own command. A report with such sharing stops the run.
- **Test:** `tests/resume/test_renamed_folders.py`.
- **Cost:** Each start reads the first bytes of the other unfinished jobs' journals.
