# Nodes on demand

## The problem

`tessel up --slurm` ran inside one allocation of a fixed size. A study paid for all its nodes through its serial phases, and had to
be submitted again at each walltime. Tasks that started near the end were lost.

## Where outputs live when there are no nodes

The script must be able to sync a value, and publish files, with no allocation. Only the last option was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Drain a node before giving it back | The last two have nowhere to go, and a walltime does not wait. |
| Ask for an allocation whenever a stored value is needed | A `print` could wait hours in the queue. |
| Let the master read the nodes' folders | A second way to check, free and repair copies. |
| Two permanent stores on the login machine | All data ends up behind two processes, and is read through one link ever after. |
| A node keeps its name and folder, and runs on the login machine with no cores between allocations | Chosen. To the master this is a restart with the local disk lost, which it handled already. Such a node took 12 MB (PSS). |

The price is that the login machine checks and repairs an ended node's copies. That is about twice its live bytes, by count and not by measure.

## Other decisions

- **One allocation for each node, or each team.** Slurm cannot easily take back part of one. A `nodes=N` call gets its N together, so that none idles while another queues.
- **The master decides what is spare.** It stops placing work there in the same step, so no task is lost to giving back.
- **The supervisor talks to Slurm**, since it outlives a killed script. If it dies too, batch scripts see its lock go, and cancel all by name.
  If every allocation is still queued then, they stay until one starts. Nothing of ours is left to cancel them.
- **Times are by line, and near the longest.** One function often serves both a long spin-up and short steps. A mean would cut off half of the last wave.
- **A new node takes any call.** Otherwise a high estimate could hold a call for ever.
- **`tessel up --slurm` holds nothing back.** No other allocation is coming there, so a wrong estimate would stop a job that could have finished.

## Wrong guesses

- A warning signal seemed harmless, since members ignore it. Slurm sends it to every process of a step, so it killed the workers whose
  tasks it was meant to let end. The user's `--signal` now goes to the batch script alone.
- An allocation that had started, but whose nodes had not joined, counted as neither queued nor working, so the job asked again.
  The simulated Slurm showed it: five allocations where three should have stopped the job.
- The simulator's fault test first ended allocations for ever. Four of six seeds never finished: their longest task took 9 s, and no
  allocation lived 7.8 s. The same faults now last 200 s.

## On a real Slurm

Slurm 22.05, with three machines that were all one busy host. The script had 480 steps of 1.2 s with files and an accumulator, and 15,000 tiny
tasks. All three runs equalled `--sequential`, started no step again after a barrier had passed it, and never had more than three nodes when sampled.

| Faults | Allocations | Steps started | Time |
| --- | --- | --- | --- |
| A walltime of one minute | 6 | 480 | 84 s |
| That, and 17 kills or pauses of allocations, nodes, the head and the supervisor | 16 | 538 | 117 s |
| Two minutes with `--signal`, and 19 such faults | 23 | 528 | 126 s |

No network file system, firewall or second machine was tried.

## A warning that reaches every process

It kills the workers, and the master heard of that before it heard of the warning, so the task started again in the warned allocation.
Resting the node for a while would only make that rarer. Now a node that gets the warning itself leaves, and its allocation ends.

## What other runs pay

Dispatch skips walltimes unless the job has `--slurm`. What is left is a few tests of one flag, and one more level of call to find hosts,
for each unit. These are the calls of functions in `tessel.core`, counted once by cProfile in the calm simulator.

| Calls | Old | New |
| --- | --- | --- |
| 5,000 tasks of 10 µs | 61,651 | 62,291 |
| 500 tasks of 1 s | 143,263 | 144,816 |

Before dispatch skipped them, old and new ran in turn on two cores, at a load average over 100, so these figures settle nothing.

| Seconds | Old | New |
| --- | --- | --- |
| 200,000 empty tasks | 22, 20, 24, 29 | 27, 96, 25, 39 |
| 1,000 round trips | 45, 78, 11, 15 | 11, 11, 12, 17 |
