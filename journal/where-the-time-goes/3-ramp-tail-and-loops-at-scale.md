# Where the time goes: the ramp, the tail, and loops that wait

## The questions, written before the runs

1. The call, the master's graph and the tail are all cheaper on one machine. Does column A of [the baseline](0-baseline.md) now reach 85% on 100 real machines? If so, does column C, on 400?
2. Does run-ahead fill 1,700 slots with tasks of 10 s, within 8 GB on the script's machine? So many workers do not fit on one machine beside the scouts, and 27 machines hold them.
3. On the machines of column C, do the baseline's thirty jobs keep 90% of the slots busy, with each master under 15% of a core? On 100 machines a master had a fifth as many nodes to talk to.

## The main job

The job, the machines and the limit are the baseline's. 800 machines were asked for, and 500 could be had. A and B ran on `b1757733`, and C on `d27aa843`. A ran twice, in 117.4 and 116.1 s,
and the table has the first. Times are seconds, and triples are half of the machines / 90% / the last. [The last figures](1-members-on-nodes.md) are in brackets; C then had 398 nodes.

| | A. The target's rate | B. With data | C. Three million calls |
| --- | --- | --- | --- |
| Nodes x slots | 100 x 64 | 100 x 64 | 496 x 64; deaths at 175, 355 and 535 |
| **Took; limit** | **117; 99: 84%** (79%) | **163; 120: 74%** (71%) | **548; 479: 87.5%** (84%) |
| Answer | Right | Right | Right |
| Last call made | 24 (52) | 17 | 123 (193) |
| First step | 2.6 / 3.9 / 4.9 | 2.1 / 3.8 / 5.6 | 11 / 12 / 108 |
| Slots full | 12 / 15 / 17 | 18 / 22 / 26 | 36 / 38 / 111 |
| Last step | 113 / 113 / 114 | 143 / 146 / 151 | 520 / 524 / 527 |
| The script has its numbers | 117 | 162 | 547 |
| Up to the 90%: slots in a step | 87% | 82% | 91% |
| Workers' core: user, kernel, stolen, idle | 25, 18, 2, 55% | 27, 30, 5, 39% | 18, 12, 7, 64% |
| Workers: disk busy; MB/s sent | 0.2%; 0.1 | 2%; 9.3 | 0.1%; under 0.1 |
| Master: while calls arrive; afterwards | 84%, 30% of a core; 298 MB | 97%, 20%; 273 MB | 57 to 82%, 30 to 48%; 785 MB |
| Script, for a call that it submits | 44 µs | 49 µs | 38 µs; 502 MB |

The memory is sampled. The masters' own peaks were 0.54, 0.48 and 1.47 GB, so C's script and master may have come to 2.0 GB together for a moment.

| Seconds of the whole cluster that are lost | A | B | C | Waiting for |
| --- | --- | --- | --- | --- |
| The ramp | 10 | 17 | 23 | The script, at a whole core, since a slot has work only once its member's 26 calls are in. In B, workers on a busy core too. |
| The drain | 5 | 11 | 20 | Members end at different times, and a step takes up to 35 s in C. |
| From the last step to the exit | 3 | 11 | 21 | The sum's replays, reports and values. C's third death fell in this time. |
| Deaths, and all else | 0 | 4 | 5 | |

The late chains have gone: C's last machine ended 7 s after the median one, where it was 30. So no machine was last for a reason of its own. One took no step until 108 s, which was not traced.

**What stands in the way of 90%.** C needs 532 s, or 16 fewer. In the last 20 s the master was under half a core and the script under a sixth, so the end is a chain of waits, and not work. That is the first place to look.
The ramp is the script's 38 µs a call. On 800 nodes the limit would be 297 s, and the ramp would grow to about 37 s, so the same losses would give about 78%. That is arithmetic, and no run.

## Loops that wait

`python -m bench.adoption.scale --slots 1728` on 27 machines, with `b1757733`: 31,104 calls of about 10 s, whose limit is 180 s. Each is one run, and right. The shape `steps` was stopped before its end, to give the machines back.

| Each turn | Took | Share | The script's machine | What limits it |
| --- | --- | --- | --- | --- |
| Prints its result | 193 s | 93% | 0.15 GB | The start and the drain |
| Runs a member in legs, and waits for each | 210 s | 86% | 0.40 GB | The drain |
| Writes a namelist, and reads an output | 269 s | 67% | 0.55 GB | The scout, at 81% of a core. Its rate sank from 144 to 113 calls a second, since it scanned all its files at each turn. That is mended, and was not run here again. |

## Thirty jobs

These are the baseline's thirty, with half of them importing xarray, on `d27aa843` and the machines of C. More machines were refused, so thirty of the nodes became the scripts' machines, of one core each.

| | Thirty jobs |
| --- | --- |
| Nodes x slots | 463 x 64; a script killed at 90, and deaths at about 120 and 300 |
| **Took; limit** | **422; 311: 74%**. The longest member is 192 |
| Answers | All thirty right |
| Other nodes lost | The kernel killed nothing. One node was lost to 15 jobs, and came back; why was not traced |
| First step; slots full | 4.5 / 7 / 17; 19 / 28 / 56 |
| Last step | 377 / 392 / 419 |
| The scripts have their numbers | 267 / 395 / 420, by script |
| Slots in a step | 99% until 150 s, sinking to 93% by 308 s as slots change hands; 79% up to the 90% |
| Workers' core: user, kernel, stolen, idle | 27, 25, 7, 41% |
| Each master, over its life | 16 to 26% of a core |
| A latecomer at 150 s | Its first step began after 2.7 s |

The last 100 s are the drain. Equal shares leave the largest jobs with members to start at the very end, and a member takes 72 s on average.
