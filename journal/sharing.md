# Heads grant seats, and nodes share by weight

**The problem.** Thirty users need max-min fair shares of 800 nodes, with no central work per task.

## First answer: no grants

Every master used every node, and a node gave a free core to the user who had the fewest there. It
needs no state, and on 4 nodes of 32 slots eight users held 15.7 to 15.9 slots of a fair 16.

It fails by arithmetic. With 30 jobs on 800 nodes each job has two slots on every node: 24,000
template processes, each with its job's imports, and every chain's state on the move. A job of one
task meets a cold node each time. It was not run at that size.

## Grants

A master tells the heads how many cores it could use. A head cuts each node into four or more seats,
divides the seats, and tells each master its claims. The node still decides who gets each core, now in
proportion to claims. So a wrong or stale grant costs fairness and nothing else.

These choices were reasoned, and their alternatives were not built.

| Choice | Why |
| --- | --- |
| Seats, not cores | On paper, with cores, a death takes two from each of 30 jobs, and the three jobs that lost the node each gather theirs from 27 others. Whole seats move one at a time. |
| Four jobs a node, not one | Demand is a second old. A job that pauses for a sync leaves its cores to three neighbours at once. |
| Whole nodes for wide tasks | Wide and narrow tasks that take turns make the node drain before each wide one. |
| Masters report their claims | The next head carries on from them, so a head's death moves no job. |
| Masters stay connected to every node | Partners, repair, draining and the simulator's coverage all stayed as they were. |

The last has a price: 800 TLS connections and their keep-alives took a quarter of a core in each of
31 masters on a saturated machine. Connecting only to granted nodes and their partners would remove
most of that, and was not built. Handshakes are paced, granted nodes first.

**What thirty busy jobs showed.** Each appended to its ledger 50 times a second, and etcd took three
cores. A job with work in hand now appends up to four times a second, unless a sync is nearly complete.

**What is left.** Running tasks are never stopped, and a newcomer waits for one to end on its own
nodes, not anywhere in the cluster. With 20-minute tasks it reaches its share in about 7 minutes, where
no grants would take 40 s. No core idles meanwhile.

## The disk

A job out of room goes on one task at a time. That was meant to let it free something, but a job whose
data only grows ate the whole reserve, and stopped everyone.

The first fix refused that job's units and mirrored writes near the end of the disk. It passed a test
that looked too early, and failed 4 runs of 7 for an independent checker: repair and readers' copies
still wrote. The gate is now in the one place that every byte passes, `Disk.admit`.
