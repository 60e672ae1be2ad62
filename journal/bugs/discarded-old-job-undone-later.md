# A discarded job of an earlier release was undone by the next run

**Found by** a model-run tester (`discarded_old_job_is_undone_later.sh`).

**It showed as** 103 where 106 was right.

**Cause.** `discard` left the old journal and its flag, and the next run took them for its own.

**Fix.** `discard` retires both, as `--keep` does. The originals stay.

**Cost.** None.

**Test.** `tests/resume/test_old_journals.py`.
