# A job that the heads had lost started again, if it had moved or its nodes were down

**Found by** a model-run review of the code.

**It showed as** another random value from a done task, with status 0.

**Cause.** A lost job was known only by its name's hash in the ids that nodes report. A moved job has another name, and nodes that
are down report nothing.

**Fix.** If a head knows of a job with no record, or has not heard from every node, it has a new run look in its logbooks first.
It refuses the run if the last job of that command is unfinished there, and unknown to the records.

**Cost.** Such a start reads the logbooks. So does every new job on a cluster from `init`, whose nodes are not listed. If that
cluster is made anew in the same directory, its unfinished jobs need `--fresh`.

**Still open.** A run with another `TESSEL_HOME` has no logbook. The manual says that the job then starts again.

**Test.** The last two in `tests/cluster/test_forgotten_jobs.py`.
