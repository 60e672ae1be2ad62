# Commits never starve

**The problem.** On 398 machines, with three million calls, "done" stood at 410,854 for nine minutes after one death, while tasks ran on.
A crash would then have lost 1.7 million finished tasks, and the master held them all in 4.5 GB. The first guess was that deaths caused it.
They only set it off: with 400 modelled nodes, no fault and the master on half a core, a72bc777 committed nothing for the last 114 s of a run of 200.

Four things fed each other.

1. The master dealt with all that had arrived on all sockets before it did anything else, so a turn of its loop took up to 6 s.
2. All that was stored during one append made the next batch, which counts whole or not at all. It went out 1 MB at a time, and each
   entry took several turns. So each batch was larger than the last: 15 MB with 800 modelled nodes.
3. Dispatch went on meanwhile, so the backlog grew at the cluster's full speed.
4. Any node's departure refused the batch. The master then pinged every node, and looked at every waiting unit again for each answer.

## What was built

| Change | Where |
| --- | --- |
| A batch takes 24,000 rows, about 600 kB. Other units queue, still only *stored*. Freed extents are rationed too. | `core/ledger.py`, `commits.py` |
| A batch's entries are appended straight after each other, with no turn between. | `master/__main__.py` |
| The nodes' news waits in an inbox, of which a turn takes 40 ms. The script's socket gets 40 ms too, and is then paused. | `core/inbox.py` |
| A round of dispatch ends after 4,096 tasks. | `core/dispatch.py` |
| While news has waited over 0.5 s, nothing is dispatched and the script is not read. Nor is anything dispatched while 120,000 tasks queue for a batch, which takes heads that are slow or down. | `Master.is_behind` |
| The records name who has left. An append names its holders, and is refused only if one of those has. Only the named nodes are pinged. | `records/departures.py`, `jobs.py` |

A full master pauses for 1 ms between turns. The heads' answer passes through four callbacks, each in a later turn of the event loop, and without the pause each would wait for a full slice.

## Why it is safe

The promise is that a unit is done only on two holders that the heads did not know to have left. [A record that arrives late](late-records.md) has the reason.

- **Queueing a unit** only delays its record. It is then in the same state as one whose second copy is slow: it can be squashed or repaired, and its readers
  wait for it. The order of units, revocations and notes in the ledger is still the order in which they entered a batch. A freed extent is erased only once its batch
  has landed, so freeing later is safe. A batch with a revocation takes all that are dead, since a run may stop as soon as that lands.
  So does any batch while done tasks are being made again. Otherwise a task could be recorded as remade while the ledger still had its old output as live.
- **The inbox** keeps each node's messages, and its loss, in order. They could always be this late, in a socket's buffer.
- **An append** carries a count *c* and its holders *H*. A head writes it on condition that the records' count is some *k*, and picks *k* only if no name of *H* lies in the rises
  from *c* to *k*. Rises are never rewritten. They are only forgotten, oldest first, and a forgotten one stands for every node.
  So once a request can be refused, it always can, and no copy of it can land through another head: **a refusal is final**. Whether it had landed before is read in the same transaction as the count.
- **The master** moves *c* on only with the names behind it. It pings those nodes, and counts none of their copies until they answer on that same connection. At that moment it takes
  back any batch that has not landed and counts on one. A node that attaches later counts only after it has answered a later order.
  So each holder that a done unit counted on was heard from after its latest recorded departure.
- **A head** records the names that it has seen leave before it passes on any append. If another head's rise beats its own, it tries again with the names that that one lacks.
  A head that has just started cannot say who left, and records "anyone".
- **Formats.** Entries are as before. The count keeps its key, and the names have a new one, which holds the count too. If the two differ, an earlier release has raised it, and all before is "anyone".

The simulator's check that no copy was known to have gone before its unit was done is unchanged. It complains if the heads ignore the premise, or if the master ignores the names.

## Options for departures

| Option | Verdict |
| --- | --- |
| Keep refusing at every departure, now that batches are small | Simplest. But a node that keeps leaving faster than an append's round trip stops every job, and each refusal costs 800 pings for each of 30 masters. |
| Return the names with each refusal | No pings to bystanders, but the same starvation. |
| Have the head check the holders against its own list of nodes | A refusal is not final. |
| **Record the names, and let the head step over those that do not matter** | One more read and write at the head, once for each departure and job. |

## Measurements

The machine was busy with other work, at about two runnable processes a core.

**A real master on half a core or less**, with tours off, 400 modelled nodes and three million calls, for 200 s. "Done" was read every 10 s.

| | Deaths | Longest with no commit | Done after 190 s |
| --- | --- | --- | --- |
| a72bc777 | None | 114 s, and still stalled | 31,435 |
| Now | Every 30 s | It rose at every reading | 98,245 |

**On paper**: `python -m bench.fleet.paper --members 60000 --seconds 100 --stepwise --death-every 30`. That is 1.2 million calls on 800 nodes of 64 slots, with the master
full for most of the run. A wait is from when a unit and all that it read are on two nodes, until it is done. Each row is one run.

| The master's speed | Took | Longest turn | Wait: median / 99% / longest | Refusals | Memory, with the nodes' |
| --- | --- | --- | --- | --- | --- |
| 1 | 260 s | 0.42 s | 0.09 / 0.69 / **1.01 s** | 0 for 8 deaths | 497 MB |
| 0.5 | 308 s | 1.09 s | 1.4 / 8.8 / 16.6 s | 0 for 10 | 459 MB |

Those came before the script's turn was bounded. The final code, on a machine that was twice as busy, had no refusal either:

| The master | Took | Longest turn | Wait: median / 99% / longest |
| --- | --- | --- | --- |
| Speed 1, stepwise | 267 s | 0.75 s | 0.09 / 1.15 / 1.84 s |
| Speed 1, with tours | 253 s | 0.57 s | 0.26 / 1.89 / 2.19 s |
| Speed 0.5, with tours | 364 s | 0.95 s | 0.87 / 2.31 / 2.60 s |

A like run of c57ca8d3, with a death every 180 s, had turns of 6 s and no commit for 54 s.

**Each bound by itself**, in `tests/simulator/test_full_master.py`: six nodes, a death every 7 s, and a master that is charged 15 ms a message.

| Taken away | Longest wait |
| --- | --- |
| Nothing | 3.9 s |
| The stop to dispatch | 29.8 s |
| The bound on a round of dispatch | 11.9 s |
| The bound on a batch | 4.1 s |
| The bound on a turn | 1.4 s |
| All four | 6.2 s |

Two of those went against the guess. With all four gone the old design is fine at this size: its trouble needs batches of many entries, and a loop that is slow to pass
each on, which only the real master shows. And a turn with no bound is better here, since it gives news strict priority over dispatch, and no burst is large. On 800 nodes a burst is
seconds long. Bounded turns with no stop to dispatch are the worst of all, as dispatch then gets a fixed share, and a unit costs less to send than to take in.

## A master that swings

A master that is much too slow swings. It fills every slot, their units end faster than it can take them in, and it dispatches nothing until it has caught up, by when the slots are nearly empty.
A wait is then bounded only by what is in flight, hence the 16.6 s. Pacing dispatch by the measured rate of commits was not built, since one slow event would mislead it.

Instead, for two minutes after news has waited a second, a round of dispatch that leaves work over is followed by a rest (`Throttle`, in `core/inbox.py`). A master that keeps up has no such rounds.
These are single runs of the job above, stepwise and on half a core, after [the graph's loops moved to C](compiled-walks.md):

| Rest | Took | Longest wait |
| --- | --- | --- |
| None | 363 s | 7.9 s |
| **As long as the round** | 345 s | 2.0 s |
| Three times as long | Stopped at 225 s, with 60% as much done | 1.6 s |

The first try had a turn of 10 s. The rests had left most slots idle when a node died, and overbooking then sent all 44,000 ready tasks at once. It now goes in ordinary rounds.
