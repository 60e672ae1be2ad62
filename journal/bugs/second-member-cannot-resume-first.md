# The second of two killed members could not resume first

- **Found by** a model-run tester (`second_member_cannot_resume_first`).
- **Showed** as a refusal at the end of an unedited resume. 0.4.0 does not ask.
- **Cause.** A table that a job had missed and then begun passed for a marker, and other jobs that had tested for it were refused.
  Tessel's own copy of it for pending tasks was also logged as the script's read.
- **Fix.** A table that both jobs add to counts only if this run has read it. That copy is not logged.
- **Cost.** None.
- **Test.** `tests/resume/test_arrays.py`.
