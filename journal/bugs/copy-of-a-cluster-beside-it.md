# A cluster and its copy harmed each other

**Found by** model-run tests of the operator's tools.

**How it showed.** A backup's three heads wiped their own disks. A copy's nodes served the original's head. A
copy's nodes deleted the original's `--local` folders.

**Cause.** A copy has the original's keys, id, ports and addresses, and each was taken as a proof of
ownership.

**Fix.** A head starts only if etcd's ports are free, and holds the UDP port of the same number while it
lives, since its member is not always running. `up` drops the addresses of heads that do not run from the
directory. A node locks its local folder, and removes only unlocked ones.

**Test.** `tests/cluster/test_backups.py`.

**Cost.** A head whose ports are taken waits 10 s before it says so.
