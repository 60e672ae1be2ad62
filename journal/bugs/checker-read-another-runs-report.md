# The promise check read an overtaken run's report

**Found by** a check of 500 faults with three heads, as its one violation: "0 tasks were skipped, and 30 had been shown".

**Cause.** All runs of a job wrote one report file. A paused run woke, and wrote its own over that of the run which had taken the
job and finished. That one had skipped 78 tasks, as its standard error said.

**Fix.** Each run has its own file. The judge is unchanged.

**Test.** None of its own: the fault was in the check.
