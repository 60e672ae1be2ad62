# The sweep, and the end of a sum

**The problem.** A sum's logs are applied in program order, and members that take turns all end together. So the job ends with a chain of replays. It took 21 s with 2 kB fields
on 496 machines, and 11 s with 1 MB fields on 100 ([the runs](where-the-time-goes/3-ramp-tail-and-loops-at-scale.md)). With 13 MB fields, [eight slabs](slabs.md) folded 4 GB/s on seven cores, and
0.3 on 58 small machines. Each slab's hop went through the master and two disks.

## Options

| Option | Outcome |
| --- | --- |
| Slabs have owners, and each log is scattered to them | As fast in a prototype: 3.2 to 4.2 GB/s a core, after 2.2 to 2.7 CPU s/GB to scatter. But a log is 50 pieces, each commit waits for 50 disks, and one silent owner stalls all. |
| More slabs in the graph | Each costs the master 1.5 ms a batch, and their number is in fingerprints. |
| The array streams through the logs' homes, with a protocol and commits of its own | The prototype's shape. Not built. |
| **The same, as a crew** | Chosen. Crews already send units at once, relay values between workers, and commit or are squashed as one. The node has no new code. |

The graph holds only whole replays, so a sweep is one way to run them, and may always give up. It does so at any floating-point flag, any other operand, a lost slab or a death.
The master never learns why. It halves the next sweep, so the replay in question soon runs whole, with NumPy's own warning or error.

Small logs use the same worker code in one unit, with no lanes. It goes past the executor, whose care over objects was two thirds of their cost.

**Slabs could not be deleted.** A job of `c57ca8d3` has freed the logs that its slabs' replays read, and only the same calls find those done. Such a job keeps its slabs for good.
Rows are still parts in the graph, and are not swept.

## Where the time goes

All logs wait for the first, and the time is from its release to the sync. Seven nodes of two slots share seven cores, with TLS and tmpfs; the small logs have two nodes.
`python -m bench 'folding-*' --tls` has the same shape. Three runs of each, in turn, all right. The machine was starved of CPU during the last run of the sweep, which is the worst in each row.

| | `8bc3271d` | The sweep | Target |
| --- | --- | --- | --- |
| 896 logs of 13 MB, GB/s | 3.8 / **4.1** / 4.6 | 5.6 / **6.8** / 8.1 | 15: **missed** |
| Its CPU s/GB: workers, node's loop, threads, carriers | 0.56, 0.13, 0.41, 0.31 | 0.47, 0.24, 0.05, 0.02 | 0.47 in all |
| Its master, ms a log, with idle ticks | 0.72 | 0.17 | 0.06: missed |
| 6,400 logs of 1 MB, GB/s | 1.8 / **1.9** / 2.0 | 3.8 / **5.4** / 6.2 | |
| Its master, ms a log | 0.21 | 0.032 | 0.06 |
| 48,000 logs of 2 kB: the worker's µs for each | 34 / **35** / 36 | 14 / **15** / 24 | |
| `summing`, where the sum keeps up: % of ideal | 83 / **87** / 88 | 71 / **87** / 88 | |

**What stands in the way of 15 GB/s.** Seven cores allow 0.47 CPU s/GB, and the workers alone take that. One worker by itself takes 0.23, mostly to copy from the page cache, so they probably
wait for memory. The prototype reused a few logs, and freed none. Freeing a copy costs 0.15 s/GB on tmpfs, and the node's loop does most of that itself when many files go at once.
Slabs also pass through two loops, and a slab's read is 12% longer than the slab, since an array's header shifts it against the checksums. Mapping the logs was slower in the prototype: 2.8 GB/s a core against 3.4.

| From the last step to the exit | Before | After |
| --- | --- | --- |
| `bench.tours`, 57,600 members of 2 kB; one run each | 10.5 s, in units of 48 to 136 replays | 3.4 s, in units of up to 256 |
| 512 members of 1 MB, real workers on 8 nodes of one machine | Not run | 1.0 s |

The first row flatters a little. The model had 250 nodes and then 120, and prices a swept log at 12 µs by measurement, where it had charged 65. It has no network delay.

## What real machines showed

Three faults appeared only there. Each mend below was made after the run that showed the fault, and has yet to be timed on such machines.

| Run | What happened | Cause, and mend |
| --- | --- | --- |
| 2 TB on 58 machines: right through two deaths, in 627 s for a limit of 391 | Nothing was folded until 430 s, and 617 GB were stored | Waiting chains were dealt far longer ones first, so the rest of an early member waited behind 12,000 fresh ones. Now that holds only for chains that take an eighth of the time left. |
| The same | The backlog then went at 4.5 GB/s, on machines that were four fifths idle | A sweep was sized to take 2 s, but one round of the homes took 5. It now goes at least four rounds. |
| 1 MB fields on 100 machines | The end still took 10 to 16 s: about 180 ms for each home, in turn | Inferred from the nodes' counters. With 8 to 31 homes, each had two or more lanes for its four batches. A lane ends one stop before the next, so no slab left a home until all had come. Now they share one lane, or have one each. |

The first did not show in the simulator until hurrying was turned off: a script that waits for a member has it dealt at once, but one that waits behind hundreds of replays does not.
After that mend, 2,052 members of 0.5 MB on 128 slots of one machine took 93.5% of their limit, and stored 0.2 to 0.6 GB until the last waves.

## Bytes sent with 1 MB fields

512 members of twelve 5 s steps, on 8 nodes of 32 slots, in MB for each member, whose histories are 12. This was counted before spin-ups fused with first steps, and before the last checkpoints were thinned.

| Log | Spin-up | First steps, before tours: states and histories | Checkpoints of tours | Fetches | All |
| --- | --- | --- | --- | --- | --- |
| 1.0 | 1.0 | 1.9 | 3.4 | 0.8 | 8.1 |

Logs cross the network once, and the total's hops add a thirtieth to that. The rest is [states](states-that-stay.md).
