# Where the time goes: the drain, and the release's figures

## The questions, written before the runs

1. Does column C of [the baseline](0-baseline.md) reach 90% when a death falls in its drain, as in [the last run](4-terabytes-and-run-ahead-on.md)? The model has no real silence, tunnels or cold starts.
   As many machines as can be had, up to 800, since the ramp grows with the slots.
2. On the same machines, do thirty masters each stay under 15% of a core, and is no node lost but those destroyed?
3. Does column B reach 80%, and send half of what it makes? 100 machines.

Two more came up with the machines at hand: does a resume at three million calls reach its answer, and do 2 TB still keep up now that sums have changed?

## The main job

The job, the machines and the limit are the baseline's. Each column is one run, on other machines than [the last figures](4-terabytes-and-run-ahead-on.md), which are in brackets.
Times are seconds, and triples are half of the machines / 90% / the last. We asked for 800 machines, and 500 were to be had.

| | A. The target's rate | B. With data | C. Three million calls |
| --- | --- | --- | --- |
| Code | `e7648e77` | `e7648e77` | `3b2b359d`, with the master's last mend and a log of where replays went |
| Nodes x slots | 100 x 64 | 100 x 64 | 485 x 64; deaths at 153, 333 and 513 |
| **Took; limit** | **115; 99: 86%** (86%) | **144; 120: 83%** (79%) | **551; 490: 89%** (85%) |
| Answer | Right | Right | Right |
| Last call made | 16 | 13 | 99 |
| First step | 1.8 / 2.7 / 5.3 | 1.7 / 2.9 / 3.5 | 8 / 11 / 12 |
| Slots full | 12 / 14 / 18 | 10 / 12 / 15 | 27 / 29 / 30 |
| Last step | 111 / 112 / 113 | 136 / 138 / 141 | 526 / 528 / 541 |
| From the last step to the exit | 2 (1.6) | 3 (8) | 10 (7) |
| Up to the 90%: slots in a step | 89% | 87% | 93% |
| Workers' core: user, kernel, stolen, idle | 15, 16, 6, 63% | 14, 19, 6, 61% | 7, 10, 2, 81% |
| Workers: disk busy; MB/s sent | 0.3%; 0.1 | 1%; 3.5 | 0.1%; under 0.1 |
| Sent, for each byte made | | 0.34 (0.65) | |
| Sampled memory of script and master | 0.46 GB | 0.38 GB | 1.29 GB; the master's own peak was 1.58 |

**C's steps no longer write their times to a file.** That is an effect outside the task, and rules out [backups](../the-drain.md). Each machine counted its sleeping workers once a second instead.
So its figures are good to a second, and a script with such an effect gets no backups. A and B are unchanged.

### C ran three times

| Code | Nodes | Took; limit | Last step | From there to the exit | Changed since the row above |
| --- | --- | --- | --- | --- | --- |
| `966655b0` | 493 | 566; 482: 85% | 534 | 32 | Backups, and cheaper calls |
| `3b2b359d` | 488 | 563; 487: 86% | 534 | 29 | The job keeps a claim on nodes with logs |
| The table above | 485 | 551; 490: 89% | 541 | 10 | A unit goes to the logs wherever in it the replays are |

All were right. The later two had warm machines. By mistake, another job began in the second's last 19 s.

Backups did their part: the last step came 24 s sooner than before. But the sum then took all of that back. One node was three quarters busy for 25 s, and it was the node of the last step,
not the one that had gathered the logs. So it fetched them all again.

- **The first guess was wrong, or not enough.** A grant shrinks with demand, and a job runs nothing where it has no claim, so the drain can take the gatherer away. The simulator shows that, for the homes of large logs too,
  and it is mended. The second run was no better. Whether it is why B's end fell from 8 s to 3 is not known, since homes changed too.
- **The second guess held.** A twin wins only the step. The brief call that makes the member's log then leads a new unit, and replays are fused to it. Only a unit's first task decided whether it went to the gatherer.
  In the third run five such units went there, as did all other replays after the first.

No model showed either, since modelled transfers take no time.

**What stands in the way of 90%** is 6 s of these 61:

| Lost | To |
| --- | --- |
| 18 s | The ramp. A slot has work only once its member's 26 calls are in. A call took the script 25 µs in the first two runs, and 33 in this one, whose machine had time stolen. |
| 20 s | The rest: the drain with no death, which is the steps' own random lengths, and the 1% of mid-run that slots spend between steps |
| 13 s | From the 90% to the last step. That fits the death at 513 s: the silence, and a step that started again. |
| 10 s | The part of the sum that follows that step's member, at about 0.9 s for 8,000 logs on one worker |

On 800 nodes the limit would be 297 s and the ramp 27, so these losses project to about 82%. Steps of minutes would hide them all.

## Two terabytes

The command and the machines are as [before](4-terabytes-and-run-ahead-on.md#two-terabytes), with deaths at about 116 and 296 s. The last figures are in brackets.

| | `e7648e77` |
| --- | --- |
| **Took; limit** | **496; 390: 79%** (81.5%). The target is 80. |
| Answer | Right |
| Last call made | 21, at 63 µs a call (139) |
| First step | 1.4 / 2.0 / 3.0 |
| Last step | 457 / 460 / 463 |
| From there to the exit | 33 (23) |
| Slots in a step, in mid-run | 83 to 89% (88 to 90%) |
| Sent | 404 GB, or 0.20 of what was made (434) |
| Stored | 67 to 172 GB after the first minute, with peaks a minute after each death and at the end |
| Script and master | 0.79 GB |

**This is slower than last time,** in one run on other machines. The fold is no longer the end's cost: every call was done by 475 s. The script then took a whole core for about 20 s, where it had taken 8.
It was not profiled.

**As a projection,** 40 TB on 800 such nodes have a limit of 565 s. The script would need 430 s to make the calls, and about as long again at the end, if that grows with them.
The fold would need 12 GB/s, and makes [9 on seven cores](../the-fold-against-its-limit.md) and 4.5 when last measured between machines. So the projection stays near 38%.

## A resume

The same study with steps of 5 s, on 485 nodes, was killed after 205 s with 81% of its calls done. The resume was right, and took 143 s.
It made its first call after 9 s and its last after 106. **From 21 s on, 39 to 52% of the slots had a task, at three looks, so the target of busy slots within 60 s is missed.**
The script must make each done call again before it reaches a member's last steps, and those steps end faster than it finds more. With the steps of the model, the slots [fill in 44 to 70 s](../three-million-resumed.md).
The run also said once that a step ran again, since its output was needed and no longer stored. No node had been lost, and we did not trace it.

## Thirty jobs

These are the baseline's thirty, half of them with xarray, on `966655b0`. They came from four machines of eight cores.

| | Thirty jobs |
| --- | --- |
| Nodes x slots | 490 x 64; a script killed at 90, and deaths at about 115 and 295 |
| **Took; limit** | **378; 295: 78%** (70%) |
| Answers | All thirty right |
| Other nodes lost | None |
| First step; slots full | 4 / 8 / 22; 19 / 25 / 42 |
| Last step | 343 / 354 / 375 |
| The scripts have their numbers | 246 / 349 / 377, by script |
| Slots in a step | 97 to 99% until 240 s, and 95% until 300 s |
| Each job's slots, at five looks from 40 to 120 s | 99 to 104% of equal |
| Workers' core: user, kernel, stolen, idle | 15, 24, 5, 56% |
| Masters, over their lives | 15.1 to 15.4% of a core, as each machine's mean. The target is under 15. |
| A latecomer at 150 s | It took 13 s in all, for members of two 2 s steps. Its first step was not timed. |

The masters still connect to more nodes than they need: 17 jobs heard of the first death. The last ones were last because the largest jobs have the most work left when the others end.
