# After a restart on a full disk, `discard` could not free anything

**Found by** a model-run test of the operator's tools.

**How it showed.** The head and the nodes shared a disk, which filled while the cluster was down. `tessel discard` then said
"database or disk is full".

**Cause.** A running head has its SQLite log allocated. Closing the database removes the log, and the next head had no room for one.

**Fix.** A head that stops leaves a file of 1 MiB, `records.sqlite-room`, which the next removes just before it makes its log.

**Cost.** That much for each stopped head, a stopped job's embedded one too. etcd is as it was.

**Test.** `tests/cluster/test_head_on_a_full_disk.py`.
