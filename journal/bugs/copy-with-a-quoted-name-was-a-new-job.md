# A copy whose name needs quotes begins a new job on half-updated files

- **Found by** a model-run tester. 0.4.0 has it too.
- **Showed:** After `cp -a run "run (copy)"` of a stopped job, the same command there updated a file twice, with status 0.
- **Cause:** The folder is cut out of a title that is already quoted. So the log is named `job.py` in one folder, and `'job.py'` in the other.
- **Tried, and taken out:** Shortening each word and quoting it again, unless a log is open under the older name. That mended the case. But a
  tester found two new bugs. `tessel discard` failed if such a folder had gone. And a `cp -r` copy of a job that 0.4.0 had stopped, which has no flag,
  was no longer known. Every search for a log would need both names.
- **Fix:** No log gets a new name. A run whose own title has no log here works out the title that its command would have had in each folder that a flag or a store names
  (`undo/titles.py`). A copy is then refused, and a renamed folder or `--moved-from` goes on under the old title. That also mends a script that lies outside the job's folder.
- **Test:** `tests/resume/test_other_titles.py`. The first of the tester's two is `discarded_job_is_not_undone_if_its_name_had_quotes.sh`, in `tests/resume/cases`.
