# What a node pays for a step, and for a small file

Figures in tables are three runs of each commit in turn, on an idle machine of 32 cores, with TLS: least / **median** / most. *Before* is `8bc3271d`.

## A step with a state of 1 MB

**The problem.** On 100 one-core machines of 64 slots, whose tasks only sleep, the core was 57% busy. With states of 2 kB it was still 43%.

| Cause | Mend | By itself, in single runs of 32 slots and 1 s steps on busy cores |
| --- | --- | --- |
| Each worker's watchdog woke 50 times a second while a unit of two calls ran. With 64 workers that is a quarter of a core. | It sleeps until the unit is overdue, or another begins. | Workers 14.0 to 10.2 ms a step; more for longer steps |
| A state under 1 MiB went to the next turn in two messages, through the node's loop, with about ten copies. | From 128 kB it goes as a file. | Loop 6.7 to 5.9, workers 10.2 to 9.6 |
| States and histories were stored and sent. | [They stay](states-that-stay.md). | |

A sampling profiler had shown the watchdog as most of the samples, and I first passed over that as an idle thread. `perf` showed it as CPU time.

| 512 members of 6 steps of 4 s, on 4 one-core nodes of 64 slots; the ideal is 48 s | Before | After |
| --- | --- | --- |
| Seconds | 58.8 / **59.8** / 67.0 | 57.8 / **58.0** / 58.5 |
| CPU ms a step: workers, with their start | 19.0 / **19.7** / 26.3 | 10.1 / **10.1** / 10.7 |
| The node's loop | 7.5 / **7.7** / 14.1 | 5.9 / **5.9** / 6.0 |
| MB sent for a member | 7.1 / **7.8** / 11.1 | 5.3 / **5.4** / 5.6 |

What is left of a worker's profile is flat: a quarter each for entering and leaving the view. Of the 5.4 MB, one is the log, and the rest are states: the first wave's first steps, and a checkpoint each time that the time left halves.

## A 50 ms task that stores 80 kB

**The problem.** One node's loop must feed 64 cores, which leaves it 0.78 ms a task, with its work as a partner. The aim was 0.35 ms, by having workers append to packs and carriers mirror rounds.

**That design was not built.** The loop's profile is 52% Python, in 320 calls a unit, and only about 30% is bytes: the kernel's copies, TLS and `memmove`. So it could have reached about 0.55.
One large extent for a unit's outputs would bypass the loop with no new code. But such an extent costs the loop 3 ms, and a reader of one file would fetch all.

The cost is mostly for the unit, and on two nodes each task was one, since only the master's time set a batch's length. Now, on nodes of 32 cores or more, busy jobs' tasks that store more than small values go in batches of 5 ms for each core.

| One node of 64 slots and its partner, on tmpfs | Before | After |
| --- | --- | --- |
| A file in and out, both stored: loop, ms a task | 0.79 / **0.81** / 1.46 | 0.58 / **0.62** / 0.62 |
| % of ideal | 77 / **86** / 87 | 86 / **86** / 87 |
| A file that is kept: loop | 0.87 / **0.95** / 1.12 | 0.67 / **0.67** / 0.73 |
| % of ideal | 52 / **65** / 69 | 75 / **76** / 77 |

So the loop has room for 64 cores, and 0.35 ms is missed. Bytes are now the larger part of what is left. The first case's share did not move, since a worker's 3 ms and the job's start and end decide it.
The cost is that such a task's result can wait 0.3 s for the rest of its batch.

## Four cases with much data, on tmpfs

Seconds on 4 nodes of 4 slots that share seven cores, with no TLS. The peers keep one copy. Their times are the better of Ray's and Dask's, recorded earlier on another type of processor, so close results decide nothing.

| Case | Before | After | Peer |
| --- | --- | --- | --- |
| The mean of 288 fields of 13 MB | 7.10 / **7.23** / 8.99 | 6.96 / **7.03** / 7.08 | 7.4 |
| 288 kept files of 13 MB | 6.05 / **6.06** / 6.10 | 6.06 / **6.12** / 6.48 | 5.8 |
| 3.3 GB regrouped from members to times | 2.79 / **2.80** / 7.55 | 2.63 / **2.64** / 2.67 | 1.5 |
| 1 GB to 64 readers | 2.85 / **3.05** / 3.14 | 2.72 / **2.77** / 3.13 | 4.3 |

Nothing here was aimed at these. Two thirds of the regrouping's CPU time is the kernel's, much of it for new pages: each byte is written twice, and half of them again for a reader. To send second copies to their readers' nodes would save that half.

## Repair

A node that copies a pack asked for six streams, as a partner does. Up to eight such nodes read from one source, which left the job's own mirroring a ninth of that link.
Now a node that is fetching the job's large values keeps to one span of 16 MiB for repair, which leaves the job about two fifths. Second copies still start eight at a time, so a source's link stays full.
A third copy of 16 MiB or more starts only between nodes that are making no other, and side packs get none. These shares are arithmetic. No run has measured them on real links.
