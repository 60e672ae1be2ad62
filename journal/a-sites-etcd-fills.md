# A site's etcd fills

**The problem.** etcd's default quota is 2 GiB, and thirty jobs of three million tasks have 3.6 to 7.2 GB of ledgers. At the quota a job waited with no word in `status`,
`discard` failed, and the site's other clients could not write. Only Tessel's own etcd had a guard.

| Option | Verdict |
| --- | --- |
| Ask the user for the quota | Few know it, and a wrong default would stop jobs on a larger etcd. |
| `maintenance/status` | It has the size, but in 3.4 no quota. |
| **`/metrics`, at the client URL** | Chosen. It has both. A site that hides it gets only the clear error. |
| Compact and defragment, as for our own | Other clients may read history, and a defragmentation stalls them. |

The guard is at 90% of the quota, and not at 75% as for our own, since others' data may take most of it. It goes by the bytes in use, and the quota by the file's size.
The first test had a quota of 32 MiB, and met it with under 91% in use: large values leave a few megabytes of free pages behind. At 64 MiB, with smaller values at the end, the guard comes first.

A discard frees room only after the site's next compaction, and the message says so.

**Tests.** `tests/cluster/test_site_room.py`, on etcd 3.4.23.

## Would smaller ledgers fit?

We had hoped that legs would shrink them. An ensemble with histories, in tours on 128 slots, took 40 bytes a task once folded, and 63 before. That is 3.6 GB for the thirty jobs.

| Compressed by itself | Bytes a task |
| --- | --- |
| Stored versions, 1.4 a task, each with a checksum | 14.9 |
| Fingerprints | 8.7 |
| Extents | 7.3 |
| Numbers of tasks and versions | 7.1 |

Fingerprints and checksums are random, and take 19 bytes: 1.7 GB, which is 80% of the default quota by itself. Writing the rest as differences might reach 27. That needs a new stored format, and would
still not fit, so it was not built. Such a site needs a quota of 8 GiB, or Tessel's own etcd.
