# How an etcd member comes back

**Problem.** Raft assumes that no member forgets. If one member is down and another returns with an old
or empty disk, it and a lagging third can elect a leader that lacks committed entries. A head cannot
tell from its own disk that it is old.

| Option | Verdict |
| --- | --- |
| Restart from the disk unless it is empty | Misses the old disk. |
| Detect a restored disk by inode or by a counter that peers witness | Misses a machine's snapshot, or one taken during a partition. Safety would rest on a guess. |
| `--force-new-cluster` from the best disk after a whole outage | Drops entries past the saved commit index, which may have been acknowledged. Kept only for `tessel recover --from`. |
| Always rejoin as a learner; with no majority, wait for all three and start the two latest logs | Chosen. |

A rejoin took 0.7 to 1.2 s with a small ledger (before the audit below), so there is no fast path for a disk that is current.
The price is availability: once the majority is lost, two good heads wait for the third, or for
`tessel recover`. etcd answers no call without a majority, so a head learns where its log ends by
starting etcd with no ports and reading what it logs. That also has etcd check its own log.

## Why two intact disks are not enough

Two returning heads cannot know that their disks are intact. Take two histories:

1. All three lose power at once. A is destroyed; B and C return.
2. C stops, and a snapshot of B is taken at that moment. A and B commit more, and stop. B is put back
   from the snapshot, and returns with C.

B and C hold the same bytes in both. Starting is right in the first, and loses acknowledged records in
the second, which `test_an_old_disk_and_a_lagging_member_cannot_roll_commits_back` plays. A head that
never stopped is no help, since it may be the one that lagged. Inode numbers would give a restored backup
away, but not a snapshot of the volume. Nodes could serve as witnesses only if every commit waited for all
three heads or for the nodes, which would put them on the path of every sync. So the choice stays with
whoever knows that no disk was put back: `tessel recover`.

## What random faults found

One writer appended all the time, while heads were killed, paused, wiped, put back from old copies and
overwritten with random bytes, singly and all together, with at most one bad disk at a time.

1. **No two voters after a restart.** etcd saves its commit index only with later entries. A kill just
   after a promotion left it uncommitted on both disks, and no election could end. A head now makes two
   more writes before it counts its disk as a voter's.
2. **etcd starts from a database with changed bytes.** The wrong guess was that checksums on values
   were enough. One run refused an append that had in fact landed, a few faults after a database had
   been overwritten. That exact case was not reproduced. But in 43 whole restarts without corruption
   the three members always agreed, and with one or two 8-byte changes they differed within four
   restarts, in three runs of three. Every start is now followed by an audit of each record and of how
   they fit together.
3. **The spare disk was dropped too early.** The third head rejoined as soon as the other two had a
   majority; then one of them crashed on its corrupt database, which left one disk. A head now keeps
   its disk until both others have passed their audits.

After these, 95 whole restarts with 2 to 40 changes in a starting member's database ended with three
equal copies. And 252 mixed faults, over etcd 3.4.16 and 3.4.23, lost or refused none of 44,262 appends.
On a machine with a load of 60 to 90 on 32 cores, the longest wait for all three heads to be ready was 16 s.

**Still open.** Two bad disks at once are beyond these rules. The audit reads every ledger, so a head
takes longer to return as they grow; [ledger-size.md](ledger-size.md) has the times.
