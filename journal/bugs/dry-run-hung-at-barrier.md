# A dry run hung at a barrier

**Found by** a model-run tester, with `dry_run_hangs_at_barrier`.

**It showed as** a dry run that never ended, if an undeclared input had changed.

**Cause.** After a call is taken back the script waits for new progress, and the dry run's master sent none that equalled the
last.

**Fix.** It forgets the last one then.

**Cost.** None.

**Test.** `tests/logbook/test_dry_run.py`.
