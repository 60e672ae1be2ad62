# Heads doubted their disks for good

**Found by** a model-run test of the operator's tools.

**How it showed.** After the disk under three heads had been full for 25 s, all jobs waited for ever, and `up` advised
`recover --from`, which can lose records. Likewise after a restart, if anyone had put a key of their own into etcd.

**Cause.** A disk that etcd twice failed to start from was never read again. And damaged records are served only if all
three heads say that they are damaged, which a head stopped saying once it had dropped out.

**Fix.** While there are too few sound disks, a head that has none looks again every 5 s. A head that drops out for
damage goes on saying so.

**Test.** `tests/cluster/test_head_waits.py`.

**Cost.** None.

**Still open.** With a stray key, two heads serve and the third stays out, and `up` says that the records are corrupt,
until the key is deleted and the heads are restarted. The audit cannot tell such a key from one of ours with changed bytes.
