# A job that a recovery had lost started again silently

**Found by** a model-run review of the known issues.

**It showed as** another result from a task that was done, after `tessel recover --from` a head that had never heard of
the job.

**Cause.** Nodes recognise a ledger that is too short, but the next run had another job id.

**Fix.** An id ends with a hash of the job's name. Recovered heads refuse a name whose data the nodes hold with no
record. The records themselves are on the lost disks, so nothing can bring them back.

That missed two cases. A script that came before the nodes, as after a loss of power, found nothing to be refused for: now it
waits until two nodes have been up for 4 s, which it needs anyway. And heads that came back with old disks needed no recovery, so
they did not look: now all heads that run etcd do. They do not wait for nodes, which would slow every start.

**Test.** `tests/cluster/test_forgotten_jobs.py`.

**Cost.** A recovered head opens no job in its first 4 s. Jobs that 0.2.0 began are not recognised, since their ids say
nothing of their names. Nor is a job whose nodes are all down while two others are up: nothing that can be reached knows of it.
