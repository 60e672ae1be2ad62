# An upgraded job on a named cluster updated a file twice

**Found by** a model-run tester (`upgrade_on_named_cluster_updates_twice.sh`).

**It showed as** a program's rows twice, with status 0.

**Cause.** The job's start was taken from the birth of its journal or its embedded cluster. With neither, or with copies, no
file was in doubt.

**Fix.** A head keeps the time of a job's first run as the second takes it over. Failing that, the time of an embedded
cluster's key counts. With no sound time, every older file that the journal lacks is in doubt.

**Cost.** A correct job can be asked for `--undo` once, if the earlier release had resumed it on a named cluster, or no
ledger is in reach. A `--sequential` run that finds no journal still knows nothing of the job.

**Test.** `tests/resume/test_old_journals.py`.
