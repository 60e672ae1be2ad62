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

## Behind long tasks

Running tasks are never stopped, and every test so far had used tasks of one length. The row
`behind_long` fills the cluster with tasks of 10 to 170 s, and then starts three small jobs in turn.
It showed two faults. A job waited on its granted nodes while cores came free on all the others. And
at each sync it lost the cores that it had won, to tasks that kept them for minutes.

| 100 stand-in nodes of 16 slots; seconds, on a busy machine | Ideal | Before | After, two runs |
| --- | --- | --- | --- |
| One task of 0.25 s | 0.3 | 12.0 | 0.7, 1.4 |
| Twenty, with a sync after each | 5 | 142 | 6.6, 7.2 |
| Twenty rounds of 100; ten cores come free a second | about 11 | Not done after 300 | 15, 22 |

Three parts were needed.

- Nodes report how much of a job's share is *blocked*, so its queued units move to open cores.
- A starved job *borrows*: it lays thin claims on 16 more nodes, then 32, and so on. It gives them up
  5 s after its grant would do. Jobs with tasks wider than an eighth of a node don't borrow, since each
  node that they tried would drain.
- A long unit starts on *probation* if a job ahead of it has nothing queued: for a fiftieth of its
  length, and at most 2 s, that job can take the core back. So it costs the long task at most 2%.

Having the head move a blocked job's seats was rejected on paper: when all tasks are long, the job
would wander and never keep a place in a queue.

**Wrong guesses.** *Units of unknown length are short.* The single task then hopped between nodes that
promised a core, and took 4 to 17 s. *So call every overdue unit long.* Thirty jobs that started
together then saw each other's loading workers as blocks, and the crowd's busy slots fell from 91% to
77% (on a loaded machine). A node now reports blocks only while it runs a unit that is long for certain.
With that, 30 jobs of 2 to 32 s tasks kept 98.3% of slots busy, against 98.7% before. *Only the first
wave has no estimate.* On 800 nodes of 64 slots, bundles queue 40% more before any task has ended. Those
skipped probation, and the twenty syncs took 67 s. Taking the age of the job's oldest unit on the node
as their length made that 9.2 s.

## The disk

A job out of room goes on one task at a time. That was meant to let it free something, but a job whose
data only grows ate the whole reserve, and stopped everyone.

The first fix refused that job's units and mirrored writes near the end of the disk. It passed a test
that looked too early, and failed 4 runs of 7 for an independent checker: repair and readers' copies
still wrote. The gate is now in the one place that every byte passes, `Disk.admit`.
