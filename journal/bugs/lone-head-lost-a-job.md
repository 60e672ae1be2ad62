# A job that the only head had lost started again silently

**Found by** a model-run tester (`lone_head_loss_changes_printed_values.sh`).

**It showed as** other values, status 0 and no notice, while the nodes still held the job's results.

**Cause.** The check for forgotten jobs returned at once unless the heads ran etcd. It also waited for the nodes only after a
`recover`, though no head can tell that its own disk is old.

**Fix.** Every head checks. It opens no new job until all planned nodes have reported, or two have been up for 4 s. What a
node held when it left counts too. A job whose holders have all been down since the head started is still not recognised, nor
is one that had moved to another folder: an id has only a hash of the first name.

**Cost.** A new job begins only once its nodes are up, so `--detach` returns no sooner. On a cluster from `init`, or with a
planned node down, that is 4 s after a head's start. Resumes do not wait.

**Test.** `tests/cluster/test_forgotten_jobs.py`.
