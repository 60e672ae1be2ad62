# Heads differed after `recover --from`

**Found by** a model-run test of the operator's tools.

**It showed as** "the heads have lost records", for records that were confirmed after the recovery, but only through a head
that had joined again.

**Cause.** etcd saves its commit index only along with later entries, and `--force-new-cluster` cuts the log there. The
survivor's database already had the last entry. Those that joined replayed the log without it, so every later conditional
write failed there. If the database did not have it yet, a confirmed entry was lost.

**Fix.** Before a head starts alone, `head/etcd_log.py` appends a record to etcd's log that commits all of it, as a newly
elected leader would. It first checks its own checksums against etcd's, and leaves a log of another form alone. Making the
others copy a snapshot was not chosen: it would still lose the entries that the database lacked.

**Test.** `tests/cluster/test_recovery.py`.

**Cost.** Tessel depends on the format of etcd's log.
