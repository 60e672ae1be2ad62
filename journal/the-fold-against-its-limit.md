# The fold against its limit

**The problem.** [The sweep](the-sweep.md) folded 6.8 GB/s on seven cores, where its prototype made 19.6 and the target is 15. On 100 machines, 12.8 GB of 1 MB logs took 8 s after the last step.

## The limit depends on the file system

One core, 64 cached logs of 13 MB, read in slabs of 256 kB. The figures are CPU s/GB, on a machine whose other cores were busy, with Linux 7.3.

| | ext4 | tmpfs |
| --- | --- | --- |
| Read | 0.04 | 0.21 to 0.28 |
| Read, check and add | 0.075 | 0.25 to 0.32 |
| The same, with the logs mapped | 0.085 | 0.38 |
| Free one copy | 0.075 | 0.23 |

ext4 caches a file in large folios. tmpfs has a page for each 4 kB, and the kernel's care of those is five times the copy. So "they probably wait for memory" was a wrong guess, and
tmpfs is a poor stand-in for a disk each: it allows seven cores about 23 GB/s before any slab is relayed, and 9 if both copies are freed meanwhile. The prototype read the same few logs again and again, and freed none.

## Where the rest goes, and what was done

These are single runs of 384 logs of 13 MB, on four nodes that share four cores, with TLS and ext4.

| Cost | Before, CPU s/GB | Change | By itself |
| --- | --- | --- | --- |
| Advice to read ahead, on logs that were cached | 0.02, all before the first slab | One read that cannot block tells whether a log is cold | A stop's set-up takes 0.7 ms, not 9 |
| Python, 9 µs for each log and slab, and 32 kB read twice | 0.05 | Slabs of up to 448 kB, if the lanes are few | With the row above, a lone lane takes 0.13, not 0.155. On the nodes, workers take 0.17 to 0.22, not 0.29 to 0.34 |
| Relaying a slab through two loops: 1.4 ms for 256 kB, with a flat profile | 0.10 to 0.18 | None. A node of 64 cores takes four batches a hop, and so pays a quarter of it | |
| The loop frees all but 32 files itself, while slabs or the result wait | | A thread took up to 512. **Taken back:** a slow disk then holds as many descriptors, which a fault test forbids | Not timed alone. It is in `b1b2d595`, below, which gained nothing |

Many lanes are bound by the time of a hop, and not by work. So a sweep now has a slab for each lane, down to 8,192 items. That rests on arithmetic: 512 homes should fold 13 MB fields twice as fast with slabs of 64 kB.

**The rate on seven cores hardly moved.** `python -m bench 'folding-*' --tls`, three runs of each commit in turn on an idle machine with Linux 6.18, all right, in GB/s:

| | `248c519b` | `b1b2d595` |
| --- | --- | --- |
| 13 MB, ext4 | 8.1 / **9.1** / 9.9 | 8.3 / **9.8** / 11.4 |
| 13 MB, tmpfs | 8.6 / **8.9** / 10.0 | 8.5 / **8.8** / 8.9 |
| 1 MB, tmpfs | 6.0 / **6.4** / 6.4 | 5.8 / **6.1** / 7.5 |

No difference is beyond the ranges. The 6.8 of the same code was measured on another day, so it is no gain either. **15 GB/s is missed.**
At 15 the whole fold would last 0.78 s, and about 0.2 s of it is fixed: the first log is made and replayed whole, and the total is stored twice and delivered. That leaves 0.35 CPU s/GB with no core idle, and ext4 takes 0.31 to 0.48.
Why the workers' saving did not show on the idle machine was not traced. The next step would be a carrier's connection from worker to worker, in place of the two loops.

## Eight seconds on 100 machines

The machines' counters show idle cores and an idle master in those seconds, so it was latency. In the last sample, of 6 s, about half of the homes sent up to 10 MB, where one hop is 1, and the others nothing.

**Homes were given in the order that members were dealt,** and the first wave is dealt as its first steps end, which is at random. So a home's four batches were not in a row, and each was a hop of its own.
Worse, a lane ends one stop before the next, so the whole pipeline drained whenever it came back to a home that it had just left. Now a replay's homeless predecessors get their homes first.
Lanes also connect when they are booked, since the handshakes otherwise come one after another, on the way of the first slab.

This cause is inferred from the code, and a simulated test shows the disorder. The counters fit it, but do not prove it. On one machine, the first slab crosses a home of 128 logs in 5 to 12 ms, which would make 100 homes about a second.
Totals between batches were also stored in that job, probably since its first wave is in doubt until it retires. That is 4 MB a home, and was left.

**The 23 s of the 2 TB run were not all the fold.** By its meter, 15 s after the last step the stores were nearly empty, and the script had used 8 s of CPU on its results. It ended 8 s later.

## Folding during the drain

A sweep starts as soon as a prefix is ready, but none is: members take turns so as to end together, and one slow early member holds up all. To end early members sooner, a node would have to
let a chain come nearer to the time left before it goes ahead. In the simulator, with 12 nodes of 64 slots and two waves of 12 heavy-tailed steps, for two seeds:

| A chain goes ahead at this part of the time left | Seconds; the limit is 120 | Logs that could be folded 5 s before the end |
| --- | --- | --- |
| 0.3, as now | 133, 131 | 6%, 1% |
| 0.6 | 142, 132 | 39%, 36% |
| 0.8 | 156, 139 | 69%, 50% |

That loses more than a fold should take, so it was not done.

## The node's loop

For a 50 ms task that stores 80 kB, the loop still takes 0.62 ms, against a target of 0.35. A new profile is as flat as [the last](what-a-node-pays.md), and nothing was changed.
