# Where the time goes: members on nodes, and bounded commits

## The questions, written before the runs

Modelled nodes price no workers, disks or transfers, and one machine cannot run 6,400 workers. So:

1. With real workers and links, does column A of [the baseline](0-baseline.md) still wait for the master, and if not, for what? That takes 100 machines.
2. Does column C now finish, and do its commits go on through a death every three minutes? That takes 400, and is tried only once A is good.

## The runs

The job, the machines and the limit are the baseline's. 800 machines were not asked for: at most 500 could be had before, and 398 compare with the baseline.
A ran on `6185fe5c`, twice, in 125 s each time; the table is the first. C ran once, on `ffa03d28`, which also has a cheaper call and retires reports in runs.
Times are seconds from the command's start, and triples are half of the machines / 90% / the last. The baseline's figures are in brackets.

| | A. The target's rate | C. Three million calls |
| --- | --- | --- |
| Nodes x slots | 100 x 64 | 398 x 64; deaths at 177, 357 and 537 |
| Members x steps; calls | 19,200 x 12 of 2.75 s; 499,200 | 115,200 x 12 of 11 s; 2,995,200 |
| **Took; limit** | **126; 99: 79%** (169: 59%) | **713; 597: 84%** (unfinished at 1,500) |
| Answer | Right | Right |
| Last call made | 52 (51) | 193 (836) |
| First step | 2.4 / 4.7 / 5.7 | 9 / 14 / 21 |
| Slots full | 19 / 21 / 24 (20 / 23 / 26) | 49 / 53 / 161 (114 / 146 / 164) |
| Last step | 116 / 117 / 118 (121 / 123 / 128) | 647 / 651 / 677 (1,009 / 1,031 / 1,073) |
| The script has its numbers | 122 (166) | 708 |
| Up to the 90%: slots in a step | 85% (81%) | 91% (58%) |
| Workers' core: user, kernel, stolen, idle | 26, 19, 2, 54% | 18, 13, 7, 62% |
| Workers: disk busy; MB/s sent | 0.4%; 0.1 | 0.2%; under 0.1 |
| Master: while calls arrive; afterwards | 64%, 20% of a core; 300 MB | 82%, 35 to 60%; 739 MB (4.5 GB) |
| Script, for a call that it submits | 98 µs, and 69 in the second run | 58 µs; 854 MB |

Slots were 99% in steps from 20 to 110 s in A, and from 56 to 620 s in C. In A no step ran twice. In C "done" was read every 11 s, and rose each time
until every call was done. The peaks of the script and the master came to 1.7 GB, against a target of 2.

## What is lost

| Seconds of the whole cluster | A | C | Waiting for |
| --- | --- | --- | --- |
| The ramp | 12 | 30 | The script. A slot has work only once its member's 26 calls are in. |
| The drain | 6 | 19 | Members end at different times. A step takes up to 35 s in C. |
| A few late chains | | 27 | After 650 s about a hundred slots or fewer were busy. |
| From the last step to the numbers | 5 | 32 | Reports and values, in the master and then in the script. |
| The exit | 3 | 4 | The script's dates of replaced files, and freeing the master. |
| Deaths, and all else | 1 | 4 | |

**Why the last ones were last** was not traced chain by chain. The five latest machines had each run an ordinary number of steps, so they were not slow.
One machine was sick: its host took a fifth of its time, it was lost four times, and it ran 673 steps where others ran 3,500. It ended sixth from last.
So the late chains may be those that it or the last death gave back, which repeat up to a leg in series.

## What stands in the way of 85%, and of 90%

C needs 702 s for 85%, and 663 for 90%.

1. **The end is serial, and linear in the calls: 36 s.** Retirement is in program order, so one late chain holds back every later result. A profile of the last 88 s has
   `Deliveries._take_reports` and `Observer.tick` in the master, and `FrameReader.feed`, `Waiter._fetch_futures` and `dates._Timeline.accept` in the script.
   The script's core was under a fifth busy for most of the drain. Sending values before their reports are checked, and holding them in the script, would overlap the two.
2. **Late chains: 27 s.** Chains that come back from a lost node should go first, and a node that keeps dropping out should get none.
3. **The ramp: 30 s,** at 58 µs a call. But the master is at 82% of a core meanwhile, or about 50 µs for each call that arrives. So a script at 20 µs gains
   little until `Graph.submit` and `Tours.deal` are cheaper too.

Column B and thirty scripts were not run again.
