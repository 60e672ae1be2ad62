# `discard` ended another cluster's run, and dropped its undo log

**Found by** a model-run tester (`discard_kills_other_clusters_run.sh`).

**It showed as** a killed script and a refused resume, after its earlier embedded job was discarded.

**Cause.** An undo log is found by folder and title, whichever job it now belongs to.

**Fix.** `discard` leaves a log that names another job, or that has a live run which cannot be this job's.

**Cost.** None.

**Test.** `tests/cluster/test_discard.py`.
