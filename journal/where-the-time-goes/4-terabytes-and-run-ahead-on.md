# Where the time goes: terabytes, and the main job with run-ahead on

## The questions, written before the runs

1. Does a study that makes 2 TB of 13 MB fields keep up, through deaths, and is its answer right? Its logs must lie cold on disks of their own, and cross real links. 58 machines, as before.
2. With fewer states stored and the sum's end shortened, does column B of [the baseline](0-baseline.md) reach 80%, and send half of what it makes? 100 machines.
3. Run-ahead is now on by default. Does column C still finish, and does it reach 90%? Do thirty jobs still share the slots? As many machines as can be had.

## The main job

The job, the machines and the limit are the baseline's. Each column is one run, on other machines than [the last figures](3-ramp-tail-and-loops-at-scale.md), which are in brackets.
Times are seconds, and triples are half of the machines / 90% / the last.

| | A. The target's rate | B. With data | C. Three million calls |
| --- | --- | --- | --- |
| Code | `280acaf7` | `825dc0d5` | `42b9072b` |
| Nodes x slots | 100 x 64 | 100 x 64 | 493 x 64; deaths at 153, 333 and 513 |
| **Took; limit** | **115; 99: 86%** (84%) | **151; 120: 79%** (74%) | **565; 482: 85%** (87.5%) |
| Answer | Right | Right | Right |
| Last call made | 23 | 17 | 118 |
| First step | 3.0 / 4.9 / 8.4 | 4.0 / 5.6 / 6.2 | 9 / 11 / 245 |
| Slots full | 10 / 11 / 17 | 13 / 19 / 28 | 33 / 35 / 248 |
| Last step | 111 / 112 / 113 | 139 / 142 / 143 | 520 / 524 / 558 |
| From the last step to the exit | 1.6 (3) | 8 (11) | 7 (21) |
| Up to the 90%: slots in a step | 89% | 85% | 92% |
| Workers' core: user, kernel, stolen, idle | 16, 15, 5, 64% | 16, 22, 4, 58% | 7, 10, 1, 82% |
| Workers: disk busy; MB/s sent | 0.4%; 0.1 | 1%; 6.6 | 0.1%; under 0.1 |
| Sampled memory of script and master | 0.46 GB | 0.41 GB | 1.27 GB; the master's own peak was 1.45 |

**C is slower than last time, and its third death is why.** That fell at 513 s, when under a thousand slots were still at work. Nine machines in ten had ended by 524 s, as before,
and the last step ended at 558 s, where it was 527. Those 31 s fit the dead node's unreported steps running again, though no trace shows it. With the last run's drain and this run's end,
C would take 534 s, or 90%. That is arithmetic, and no run. A death every three minutes meets the drain in about one job in four, so it is part of the target.

**What stands in the way of 90%,** in order:

1. A death in the drain costs the silence, and then steps that may have ended long before. The slots are idle by then, so nodes could report every step, and the longest steps could have twins.
2. The ramp costs about 20 s. It is the script's 39 µs a call, since a slot has work only once its member's 26 calls are in.
3. One machine took no step for 245 s, and one in a run of B for 77 s. The second was idle, and connected. By the code, a node that is found slow gets no tour, so nothing can clear it until its record lapses.
   A cold start probably did that. It costs C half a second.

B ran three times, as the code changed:

| Code | Took | Sent, for each byte made | From the last step to the exit | Changed since the row above |
| --- | --- | --- | --- | --- |
| `280acaf7` | 167 s: 72% | 0.75 | 16 s | |
| `f7515db4` | 163 s: 74% | 0.52 | 10 s | Summed histories are not stored, and early members are not starved |
| `825dc0d5` | 151 s: 79% | 0.65 | 8 s | Sweeps over few homes are not serial, and a deferred chain is reported within 45 s of its first step |

The last mend keeps a promise, and is the likely cause of the bytes that came back. B still loses 11 s in its ramp and 8 in the fold, none of which happens during the drain.

## Two terabytes

`python -m bench.fleet terabytes --nodes 58 --slots 8 --terabytes 2 --seconds 380`, with machines destroyed at about 125 and 305 s. [The first run](../two-terabytes.md#the-first-run-that-ended) is in brackets.

| | `00413617` |
| --- | --- |
| **Took; limit** | **478; 390: 81.5%** (62%). The limit is the sleeps on the live slots. Cores need 26, links 60 and disks under 1 |
| Answer | Right: the total, every history's digest and every kept file |
| First step | 2.7 / 3.1 / 4.0 |
| Last step | 452 / 454 / 455 |
| From there to the exit | 23 (92), for the last wave's logs |
| Slots in a step, in mid-run | 88 to 90% (79%) |
| Workers' core: user, kernel, stolen, idle | 18, 29, 7, 46% |
| Workers: disk busy; MB/s sent | 2%; 17 |
| Sent | 434 GB, or 0.22 of what was made (572) |
| Stored | Up to 180 GB in the first three minutes, then 30 to 120 (617). The fullest node had 3.6 GB |
| Script and master | 0.85 GB |

A slot spends a tenth of its time on each step's reader and writes, on a core that eight slots share. Why the store rose for the first three minutes was not traced.

**A projection to 40 TB on 800 such nodes,** with steps of the same second. The limit is 565 s. The 6.7 TB of logs then need a fold of 12 GB/s, and the first run's was 4.5, which would take 1,480 s.
The 6.9 million calls would take this script 960 s, at its 139 µs each. So that job would reach about 38%, and 59% with a fold that costs nothing. With steps of 4 s or more, neither would limit it.

## Thirty jobs

These are the baseline's thirty, half of them with xarray, on `42b9072b` and the machines of C. They came from four machines of eight cores.

| | Thirty jobs |
| --- | --- |
| Nodes x slots | 490 x 64; a script killed at 90, and deaths at about 115 and 295 |
| **Took; limit** | **424; 295: 70%** (74%). The longest member is 192 |
| Answers | All thirty right |
| Other nodes lost | The kernel killed nothing. One node was lost to ten jobs at about 280 s, and came back. Its log shows peers breaking off handshakes, and up to half of its core was stolen |
| First step; slots full | 3.2 / 4.6 / 17; 23 / 32 / 67 |
| Last step | 362 / 377 / 422 |
| The scripts have their numbers | 248 / 376 / 423, by script |
| Slots in a step | 99% until 150 s, sinking to 93% by 294 s |
| Each job's slots, at five looks from 43 to 123 s | 94 to 105% of equal, but for 50% at one look |
| Workers' core: user, kernel, stolen, idle | 17, 24, 4, 55% |
| Masters, over their lives | 16 to 21% of a core, as each machine's mean |
| A latecomer at 150 s | Its first step began after 2.2 s |

The last 130 s are the drain, as before: the largest jobs start their last members when the smaller ones have ended, and the second death fell there.
