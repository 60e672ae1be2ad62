# A job that the owner had discarded was undone by the next run

**Found by** a model-run tester (`job_discarded_by_owner_is_undone.sh`).

**It showed as** 110 where 115 was right.

**Cause.** The owner's `discard` rightly leaves an account's undo log alone, and the next run did not ask what had become of
that log's job.

**Fix.** The heads tell a new job which one last had its name, if that was discarded. The run gives up a log that names it.

**Cost.** None. A notebook, or a `--sequential` run, begins without the heads and still undoes that log, saving what it
replaces.

**Test.** `tests/accounts/test_begun_jobs.py`.
