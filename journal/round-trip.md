# One task and its sync

**The problem.** The target is 3 ms at the median and 4 ms at p99. Every message and sync of `roundtrip` was
logged with its time, in every process. Medians on an idle 32-core AMD EPYC virtual machine, for the
quickest and the slowest of three runs, with the first four changes below:

| Stage | µs | µs |
| --- | --- | --- |
| Script to master, and dispatch | 325 | 436 |
| To the node, the worker and back | 396 | 570 |
| To the partner, up to its `fdatasync` | 482 | 703 |
| That sync, beside the writer's own | 373 | 412 |
| Partner to writer to master | 267 | 368 |
| To the head | 205 | 290 |
| SQLite's commit, and the reply | 662 | 849 |
| To the script, and on to its next call | 517 | 760 |
| **All** | **3,227** | **4,388** |

There is no timer on the path. It has eleven hops between processes, five between threads, and two syncs in
series. Each process has slept since the last task, so a hop costs 60 to 150 µs, and Python runs several times
slower than when it is warm. The slowest trips are mostly slow in every stage.

With three heads, the one etcd transaction took 4.2 of 9.7 ms on a busy machine, where SQLite's took 0.65.

## Tried

| Change | Effect |
| --- | --- |
| Grow SQLite's log at start-up | A commit alone: 0.83 to 0.63 ms, and its p99 from 3.9 or more to 2.7 ms |
| Write zeros ahead of tiny extents | On a busy machine, a sync takes 0.4 ms if its blocks exist, and 1.6 ms if not. One trip in 64 needed a block, and now one in 1,024 |
| Send a lone short unit to the node that ran the last | Not measured alone |
| No `Release` for values that came inside messages | One message fewer |
| Tell the partner before the master, and at once | Not measured alone |

Together they gave 7%: medians of 3.79 to 3.52 ms on one host, and 4.81 to 4.48 on another. Hosts differ by
more than that.

## Rejected

- **Syncing on the event loop** would save four thread hops, but a slow disk would then silence a node or a head.
- **Appending to the ledger while the copies are synced** would save about 1 ms, and is the only change seen that
  would reach the target. But after a loss of power the ledger could name a value that no disk has, and nobody
  could tell whether the script had seen it. The entry would have to carry the bytes, and a resume put them back.
