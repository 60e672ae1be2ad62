# Two terabytes on real machines

## The run

`python -m bench.fleet terabytes`: 12,821 members of 12 steps, each with a 13 MB history. All are reduced, and a sixth are summed
into one array. There were 58 to 64 one-core machines of 4 GiB and 8 slots, with TLS, three etcd heads and a 2 GB `TMPDIR`. One machine was
destroyed every 3 minutes. The slots need 300 to 330 s, and the target is 85% of that, with flat storage. **It is not met.**

| Try | Change | Stored after about 40,000 tasks; after 100,000 | What happened |
| --- | --- | --- | --- |
| 1 | | 86; 207 GB | From 140 s, at least 29 machines in turn fell silent. Stopped at 430 s, with 77% done |
| 2 | Operands freed; batches of 32 logs, not 10 | 87; 195 GB | No machine fell silent in 150 s. No kept file appeared. Stopped |
| 3 | Readers of large versions keep their place | 83; 233 GB | The same. Stopped |
| 4 | Replays left out of chains' lengths | 57 at 35,000; 136 GB | All tasks done at 689 s, with 839 GB stored. Stopped 50 s later |

In try 4, the first minute was spoilt by repairs of try 3's data, which cost about 35 s. Its machines were destroyed on a timer that
had been set for a run of 500 s, so no answer was checked. `TMPDIR` held at most 205 MB, the script 204 and the master 323.

## What was found

**Workers leaked.** The silences began just after the first machine was destroyed, so I blamed repair. But one machine's log showed its
workers killed for memory, at 400 to 630 MB each, and idle workers had sizes 25 MB apart. A recording and its first handle referred to each
other, so each update's operand and its copy waited for the collector, which a worker of few objects seldom runs. No test saw it, since the
test machine has 125 GB.

**Early members were starved, and every log waits for them.** I first blamed the priority of readers of large versions. It is fixed when a task
becomes ready, from the work then known, so it falls behind as the script submits more. That is mended, and by itself it changed nothing.
Pricing replays at nothing did. Their chain follows every member, and was multiplied by the member's pace with the rest, so a fast member seemed
much shorter than any fresh one. A run of 400 members on one machine did not show this, and no test has it.

## What remained

- **The sum is too slow here.** With nothing else running, the stores shrank by 0.6 GB/s, which is about 16 logs a second. The steps make 70.
  A batch is 416 MB on one machine, which must read it back from its disk on one core, and only then can the array move on. Slabs of one
  batch share that machine, so they gain nothing. Giving each slab owners of its own would spread that over eight.
- **Third copies feed the delay.** A log that waits two minutes is copied again. From then on the machines sent 2 GB/s in place of 1, and busy slots
  fell from 98% to between 50 and 90. Logs could be spared, or third copies be made only while links are idle.
- Once few waves are left, members take turns so as to end together, and all their states and logs are stored.

## The first run that ended

This is the same job with 380 s of sleep for each slot, on `0638b6e8`, with tours and the sweep. Two of 58 machines were destroyed. The total, every history's digest and every kept file were right.

| | |
| --- | --- |
| **Took; limit** | **627 s; 391 s: 62%**. The limit is the sleeps on the live slots. Cores need 54 s, links 60 and disks under 1. |
| First step: half of the machines / 90% / the last | 1.7 / 3.1 / 14 s |
| Last step | 527 / 531 / 535 s |
| Slots in a step | About 79%; 55% in the first and the last minute |
| Workers' core in mid-run, medians: user, kernel, stolen, idle | 20, 37, 7, 35% |
| Sent | 572 GB, of which the logs are 333 |
| Stored | Rising by 1.5 GB/s to 617 GB; 12.5 GB on the fullest node |

| Lost | Why |
| --- | --- |
| 92 s after the last step | The rests of early members waited behind all fresh ones, so nothing was folded until 430 s. |
| About 90 s | Each step held its slot for 0.25 s more than its sleep, mostly for the state's round trip on a shared core. |
| About 45 s | Histories were stored at the start, and states at the end. |

[The mends of the last two](states-that-stay.md), and that of the first, came after this run. With them it reached [81%](where-the-time-goes/4-terabytes-and-run-ahead-on.md#two-terabytes).

## Forty terabytes on 800 nodes

Try 4 sent 0.18 of the bytes made while it kept up, nearly all of it logs. So 40 TB of this shape sends about 7 TB, which is 9 GB a node, or 3 s at
25 Gbit/s. Stored twice, all 40 TB would be 100 GB a node: 32 s of its link, and 100 s of a disk of 1 GB/s. Links and disks are not the limit.
The 3 million tasks take 59 times their mean length on 51,200 slots, so 10 minutes at 10 s each. One accumulator that takes a sixth of the fields
must then apply 11 GB/s. That is at the limit that `slabs.md` gives for fast cores, and fifty times what these machines did. So a single sum is what
limits it, and rows, as in `total[year] += x`, are the way out. None of this paragraph was measured at that size.
