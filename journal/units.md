# Units, and the order in which they go

**The problem.** A trip through master, node, worker, two syncs and the ledger costs a few hundred
microseconds of CPU. The target allows about 18 for a task. A read-write chain also can't pay a round
trip and two copies of its state for each link.

**Options.**

1. *Send successors ahead, and let nodes resolve dependencies.* Not built (but see `crews.md`). Each task is still stored,
   reported and recorded by itself, and nodes need a graph, with squashing, of their own.
2. *Units.* Chosen. The master hands one worker a chain, or a batch of ready tasks. Everything after
   that costs per unit, and an output that only the unit reads is never encoded.

Units are sized from each function's mean time: 10 ms for a batch; for a chain 250 ms, or 50 times
the cost of loading and storing, and at most a twentieth of the time left. When a guess is wrong, a
watchdog thread in the worker hands over the finished calls and gives back the unstarted ones.

`fusing.md` says which readers join a unit now, and `order.md` how a chain's length is found.

## Order

Measured in the simulator, with 0.3 ms messages, on 16 slots. Share of ideal for three seeds:

| Workload | Node queues by priority, 2x deep | FIFO, 10 ms deep, critical at 1/2 | at 1/4 (chosen) | at 1/10 | at 1/4, no queue |
| --- | --- | --- | --- | --- | --- |
| 64 chains of 26 x 50 ms | 90 / 86 / 97 | 99.7 | 99.6 | 99.7 | 98.6 |
| 24 chains of 100 x 50 ms | 66 / 99 / 99 | 99.7 | 99.7 | 99.7 | 98.8 |
| 17 chains of 100 x 50 ms | 96 / 92 / 97 | 95 / 96 / 87 | 95 / 96 / 87 | 95 / 96 / 87 | 98.2 |
| 64 chains of 240 x 5 ms | 93 | 99.4 | 99.5 | 99.5 | 97.5 |
| 96 chains, Pareto times | 83 / 75 / 87 | 80 / 77 / 90 | 91 / 85 / 95 | 91 / 92 / 89 | 90 / 86 / 96 |
| Every ninth member 4x slower | 63 / 80 / 80 | 79 | 98.2 | 98.2 | 97.4 |

"Critical at 1/4" means that a chain goes ahead of program order once its remaining length is a quarter
of the time that all remaining work needs. That keeps at most four times as many chains alive as there
are slots. A tenth holds more states, and on those three seeds seemed to gain nothing. Over 14 seeds
with Pareto times of shape 1.5 it does: a mean of 90.3% (84 to 98) against 88.0% (79 to 98). So the
master changes to a tenth once a task has taken four times its kind's mean.

**A wrong guess.** Giving nodes the master's priorities looked free. But a priority goes stale in a
queue: one chain, queued before it became critical, was overtaken for ever and ran alone at the end
(the 66%). Node queues are now first in, first out, and short.

A queue helps everywhere except when hardly any task is spare, as with 17 chains: a link can wait in
one node's queue while another node frees a slot. So the last few ready tasks wait at the master for
an idle core. That gives 98.2% there, and changes no other row.

## What else was wrong

- Calls in a unit were in the order taken, not program order, while the watchdog cut by version
  number. A finished call's output was then never stored. Units are now sorted.
- A task that failed in mid-chain had read an input that was never stored, so trying it again on
  resume ran done tasks again. Such a unit is now discarded, and the task runs alone.
- Every outcome started its own round of syncs. Outcomes that nobody waits for now linger 10 ms:
  the stencil went from 24% to 30% of ideal, and the whole benchmark's CPU time fell by 17%.

## Where the ensembles lost their last few percent

Each worker's units were logged with their times.

- **Punching holes.** Gaps of 10 to 60 ms came every 0.1 s, on all workers of a node at once. A hole in synced
  pages takes ext4 250 µs, and the node punched them on its event loop. A thread does it now.
- **Short units at the end.** A twentieth of the time left cut the last second into single tasks, about 100 units
  a worker. A chain's unit may now also be a seventh of the *slack*: the time left, less the longest ready chain.
  That halves the units. With uneven times there is no slack to count on.

Together, `ensemble-50ms` went from 95.9 to 97.6% and `ensemble-5ms` from 88.7 to 92.0%; on a slower host, from
96.0 to 97.2% and from 87.0 to 90.2%. The guess had been the start and the final sync, which cost about 1% in all.

## `heavy-tail` has a ceiling

Nothing tells the master that a step will take 2 s, and one that starts in the last second overhangs the rest.
A model with no overhead at all, one task at a time, gives these shares of ideal:

| Order | Seed 0 | Seed 1 | Seed 2 | Mean of 100 seeds |
| --- | --- | --- | --- | --- |
| Longest remaining chain first | 86.4 | 91.1 | 87.9 | 92.0 |
| The same, with ties broken at random | 84.4 | 91.4 | 88.9 | 92.0 |
| Program order, critical at 1/10 (as built) | 86.4 | 91.1 | 87.9 | 92.0 |
| Critical at 1/4 | 87.8 | 89.9 | 87.4 | 91.1 |
| Real processes, on a busy machine | 83.2 | 87.9 | 84.6 | |

So no order tried reaches a median of 90% on seeds 0 to 2, even at no cost. The three points below the model are
about 0.13 s at the start, while 200 inputs of 1 MB are mirrored and fetched, and 0.1 s of loading and checking
one for each task. Guessing a task's time from its arguments would pass the test, whose tasks are told how long to
sleep, and would help no real model.
