# `drain` of a dead node ignores unknown jobs

**Found by** a model-run tester of the operator's tools.

**How it showed.** With the head's records from before a job, `drain` took out the two dead nodes that held it, and said
that jobs copy the data from elsewhere. docs/cluster.md says that it refuses. With the latest records back, the job
needed `--fresh`.

**Cause,** from reading. In `cli/changes.py`, `_refuse_unknown_jobs` gets only the live nodes, and `_has_two_copies` is
true for an `unknown` job. A job that only dead nodes hold is not listed at all.

**Open.** `tests/open_bugs/scripts/drain_of_dead_node_ignores_unknown_job.sh` shows it.
