# An array's index passed for only printed

- **Found by** a model-run tester.
- **Showed:** The array's tasks were one job, and a later one removed a stopped one's rows.
- **Cause:** A keyword argument on its own line looked like an assignment, and any line that began with `print` was passed over.
- **Fix:** Each statement is put on one line first. A print is passed over only if it calls nothing else and has no file.
- **Cost:** Parsing those files. A chain of restarts that prints its index through a call is several jobs.
- **Test:** `tests/resume/cases/array_index_as_keyword_is_one_job.sh`.
